import threading
from collections import Counter
from contextlib import ExitStack

import pytest

from winnow.farm import spreading
from winnow.farm.spreading import Spreader


@pytest.fixture(autouse=True)
def _with_time_to_spare(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(spreading, "ANSWER_COUNTS_S", 600.0)
    monkeypatch.setattr(spreading, "WAIT_FOR_ANSWERS_S", 600.0)


def test_uploads_one_after_another_keep_to_the_usual_coordinator_and_ask_no_other() -> None:
    asked = list[str]()
    spreader = Spreader(["a", "b"], asked.append)
    for _ in range(3):
        with spreader.upload("a") as url:
            assert url == "a"
    assert not asked


def test_concurrent_uploads_are_shared_evenly_by_the_coordinators_that_answer() -> None:
    is_over = threading.Event()

    def require_ready(url: str) -> None:
        if url == "frozen":
            is_over.wait()
        if url != "b":
            raise OSError

    spreader = Spreader(["a", "frozen", "dead", "b"], require_ready)
    with ExitStack() as uploads:
        uploads.callback(is_over.set)
        urls = Counter(uploads.enter_context(spreader.upload("a")) for _ in range(8))
    assert urls == {"a": 4, "b": 4}


def test_a_coordinator_that_has_failed_an_upload_is_not_given_the_next(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    spreader = Spreader(["a", "b"], lambda _: None)
    with spreader.upload("a"):
        with pytest.raises(OSError, match="b"), spreader.upload("a") as url:
            raise OSError(url)
        monkeypatch.setattr(spreading, "WAIT_FOR_ANSWERS_S", 0.0)
        with spreader.upload("a") as url:
            assert url == "a"
