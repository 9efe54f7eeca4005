"""Where replay falls short: a bug that hangs on a race between timers which it cannot steer."""

from pathlib import Path

import pytest

from tests.minimize.toy import failure, make_target, winnow


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="all the timers of one process share a clock"
)
def test_a_race_between_two_timers_of_one_process_comes_back(tmp_path: Path) -> None:
    """A retry with a random delay races with a lease. A file counts the runs, in place of chance:
    the retry is too late in the first run, which is recorded, and then in every tenth.
    """
    code = f"""
        import threading

        def react(switch):
            if switch == 1:
                with open({str(tmp_path / "runs")!r}, "ab") as runs:
                    delay_s = 0.05 if runs.tell() % 10 else 0.35
                    runs.write(b".")
                lease = threading.Timer(0.2, os.abort)
                lease.start()
                time.sleep(delay_s)
                lease.cancel()
    """
    trace = failure(tmp_path, make_target(tmp_path / "toy", code), 1)
    _, replayed, _ = winnow("replay", trace, "--times", 10, "--jobs", 1)
    assert replayed["reproduced"], "the tenth replay loses the race by itself"
    if replayed["reproduced"] < 6:
        pytest.fail("fewer than three replays in five have lost the race")
