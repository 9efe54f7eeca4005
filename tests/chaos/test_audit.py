"""The audit at the end of a run asks for everything that the checks will want to have seen."""

import random
from pathlib import Path

import pytest

from chaos.audit import Audit
from chaos.checks.traces import acknowledged_traces_come_back
from chaos.client import Access, Client
from chaos.history import FILE_NAME, Call, History, Recorder, read_events
from chaos.webhook import Webhook


def test_a_trace_that_no_job_names_is_read_back_whichever_client_sent_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def send(self: Client, method: str, *_: object) -> tuple[Call, bytes]:
        body = b'{"trace": "its-id"}' if method == "POST" else b"a trace"
        return Call(self.name, "coordinator", 0, 0, "ok"), body

    monkeypatch.setattr(Client, "_send", send)
    access = Access((), "token", Webhook("http://unused", "secret"))
    recorder = Recorder(tmp_path / FILE_NAME)
    Client("anyone", access, recorder, random.Random(0)).submit(b"a trace", "key", None)
    Audit(access, recorder).read_back(statuses=())
    recorder.close()
    assert not [*acknowledged_traces_come_back(History(read_events(tmp_path / FILE_NAME)))]
