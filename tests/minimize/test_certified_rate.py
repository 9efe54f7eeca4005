"""What a result says of how often it comes back is what a user who replays it will see."""

import fcntl
import shutil
from pathlib import Path

from tests.minimize.toy import failure, make_target, winnow
from winnow.minimize.certificate import verify


def test_a_bug_that_comes_one_time_in_three_is_not_certified_as_five_of_five(
    tmp_path: Path,
) -> None:
    """A file counts the runs, in place of chance. No five runs in a row hold three crashes."""
    runs = tmp_path / "runs"
    code = f"""
        def react(switch):
            if switch == 7:
                with open({str(runs)!r}, "ab") as count:
                    earlier = count.tell()
                    count.write(b".")
                assert earlier % 3
                for each in (listener, *names):  # in the other runs it gives up on its switches
                    each.close()
                time.sleep(1000)
    """
    trace = failure(tmp_path, make_target(tmp_path / "toy", code))
    result = tmp_path / "minimal.trace"
    _, found, _ = winnow("minimize", trace, "-o", result, "--jobs", 1)
    if found["certified"]:
        # Only the machine can bring three hits into one batch, by spoiling the runs between them.
        replaced = [it.attempt for it in verify(result.read_bytes()).replaced]
        assert len(replaced) >= 2
        assert all(each.was_starved or not each.is_unknown for each in replaced), (
            f"the crash comes in one replay of three, but only its hits were counted: {found}"
        )


def test_the_stated_rate_is_no_higher_than_the_rate_in_real_time(tmp_path: Path) -> None:
    """It always crashes when time is skipped, and three times in five in real time."""
    code = f"""
        import ctypes, functools

        def kernels_uptime_s():  # unnoticed, since it has the mark of Winnow's own vDSO
            now = (ctypes.c_long * 2)()
            ctypes.CDLL(None).syscall(228, time.CLOCK_BOOTTIME, now, ctypes.c_long(0x57494E4E4F57))
            return now[0] + now[1] / 1e9

        def react(switch):
            if switch == 1:
                before_s = kernels_uptime_s()
                time.sleep(0.4)
                assert kernels_uptime_s() - before_s > 0.4 - 0.25 and is_lucky()

        @functools.cache  # once for a run, however many rounds it has
        def is_lucky():
            with open({str(tmp_path / "runs")!r}, "ab") as runs:
                runs.write(b".")
                return runs.tell() % 5 >= 3
    """
    trace = failure(tmp_path, make_target(tmp_path / "toy", code), 1)
    words = "-o", tmp_path / "minimal.trace", "--jobs", 1, "--max-replays", 40
    _, found, _ = winnow("minimize", trace, *words)
    if found["certified"]:
        hits, replays = found["rate"]["hits"], found["rate"]["replays"]
        spoilt = found["certificate"]["inconclusive"]  # each may have taken a miss's turn
        assert hits - spoilt <= 0.7 * replays, f"it states {hits} of {replays}, and comes 3 in 5"


def test_a_result_that_fails_only_beside_other_replays_is_not_called_dependable(
    tmp_path: Path,
) -> None:
    """A lock stands in for the load: it crashes only while another copy of it is running."""
    code = f"""
        import fcntl
        lock = open({str(tmp_path / "lock")!r}, "a+")
        fcntl.lockf(lock, fcntl.LOCK_SH)

        def react(switch):
            until = time.process_time() + 0.15
            while switch == 1 and time.process_time() < until:
                fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                fcntl.lockf(lock, fcntl.LOCK_SH)
    """
    target, result = make_target(tmp_path / "toy", code), tmp_path / "minimal.trace"
    with (tmp_path / "lock").open("a+") as lock:
        fcntl.lockf(lock, fcntl.LOCK_SH)
        trace = failure(tmp_path, target, 1)
    for _ in range(4):  # a search may happen to run a replay alone
        result.unlink(missing_ok=True)
        _, found, _ = winnow("minimize", trace, "-o", result, "--jobs", 5, "--max-replays", 60)
        shutil.rmtree(f"{result}.work", ignore_errors=True)
        if found["certified"] and not found["doubt"]:
            _, alone, _ = winnow("replay", result, "--times", 6, "--jobs", 1, "--real-time")
            assert alone["reproduced"], f"it is certified at {found['rate']}, and never comes alone"
