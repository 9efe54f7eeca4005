"""A command that waits outlasts coordinators that start again, as all do after a restore."""

import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from subprocess import PIPE

import pytest

from tests.cli.test_commands import WINNOW
from winnow.cli import connection
from winnow.farm.client import RefusedError


class _IdleFarm(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b'{"jobs": [], "next": null}')


def test_status_waits_for_a_coordinator_that_is_away_at_its_first_question(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    with HTTPServer(("127.0.0.1", 0), _IdleFarm, bind_and_activate=False) as server:
        server.server_bind()  # connections are refused until it listens
        monkeypatch.setenv("WINNOW_URL", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("WINNOW_TOKEN", "token")
        words = [WINNOW, "status", "--wait", "--json"]
        with subprocess.Popen(words, stdout=PIPE, stderr=PIPE, text=True) as waiting:
            assert waiting.stderr is not None
            waiting.stderr.readline()
            server.server_activate()
            threading.Thread(target=server.serve_forever, daemon=True).start()
            said, complaint = waiting.communicate()
            server.shutdown()
    assert waiting.returncode == 0, said + complaint
    assert json.loads(said)["jobs"] == []


def test_a_farm_that_has_never_answered_is_not_waited_for_without_end() -> None:
    def ask() -> None:
        raise RefusedError("no coordinator can be reached")

    with pytest.raises(RefusedError):
        connection.patiently(ask, within_s=0)
