"""A search's replay does not end while a process is on its way out."""

from pathlib import Path

from tests.minimize.toy import failure, make_target
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace
from winnow.trace.targets.target_file import load_target

_DYING = """
    def react(switch):
        print("ValueError: no such port", flush=True)
        time.sleep({})
        os._exit(3)
"""


def test_a_process_that_rests_between_its_last_words_and_its_exit_has_crashed(
    tmp_path: Path,
) -> None:
    trace = read_trace(failure(tmp_path, make_target(tmp_path / "quick", _DYING.format(0)), 1))
    slow = load_target(make_target(tmp_path / "slow", _DYING.format(0.6)))
    attempt = Replayer(trace, slow).attempt(Subsequence((0,)))
    assert attempt.violation or attempt.doubted_violation
