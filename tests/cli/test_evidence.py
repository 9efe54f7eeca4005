"""What `winnow replay --keep` leaves of a failure."""

import shutil
import subprocess
from pathlib import Path

import pytest

from tests.minimize.toy import failure, make_target, winnow
from winnow.replay.driver import Replayer
from winnow.testbed.options import Options
from winnow.testbed.processes import evidence
from winnow.trace.file import read_trace

TALKATIVE = """
def react(switch):
    for number in range(4000):
        print("line", number, "about", switch)
    with open(os.environ["STATE"] + "/table", "a") as table:
        print("switch", switch, file=table)
    if switch == 3:
        sys.exit("the planted bug")
"""
FAULTY = """
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
struct route { int hops, *next; }; volatile int has_begun;
void *wait_for_news(void *unused) { for (has_begun = 1;;) pause(); }
void give_up(int signal) { abort(); }
int follow(struct route *route) { return *route->next; }
int main(void) {
    pthread_t other;
    pthread_create(&other, 0, wait_for_news, 0);
    while (!has_begun) usleep(1000);
    signal(SIGSEGV, give_up);
    struct route *route = calloc(1, sizeof *route);
    route->hops = 4711;
    return follow(route);
}
"""


def talkative_failure(folder: Path, collect: str) -> Path:
    settings = make_target(folder / "toy", TALKATIVE) / "target.toml"
    added = f'collect = ["sh", "-c", "{collect}"]\n[env]\nSTATE = "{{state_dir}}"\n'
    settings.write_text(settings.read_text() + added)
    return failure(folder, settings, 2)


def test_a_crash_leaves_its_whole_log_its_state_its_packets_and_what_was_collected(
    tmp_path: Path,
) -> None:
    trace, keep = talkative_failure(tmp_path, "wc -l < {state_dir}/table"), tmp_path / "keep"
    status, answer, _ = winnow("replay", trace, "--keep", keep, "--times", 2, "--jobs", 2)
    assert (status, answer["reproduced"]) == (1, 2)
    assert sorted(each.name for each in keep.iterdir()) == ["replay-1", "replay-2"]
    for kept in keep.iterdir():
        table = (kept / "machine-0/state/table").read_text().splitlines()
        log = (kept / "machine-0/controller.log").read_text().splitlines()
        assert table[-1] == "switch 3" and log[-1].endswith("the planted bug")
        assert len(log) == 4000 * len(table) + 1 > 12_000
        assert (kept / "machine-0/collected.txt").read_text().startswith(f"{len(table)}\n")
        assert read_trace(kept / "replay.trace").summary.violation
        assert (kept / "packets.pcapng").read_bytes().startswith(b"\n\r\r\n")
        assert (kept / "here/controller.py").exists() and not (kept / "left-out.txt").exists()


def test_a_crash_that_collecting_causes_is_no_violation(tmp_path: Path) -> None:
    trace, keep = talkative_failure(tmp_path, "kill -SEGV {pid}; sleep 20"), tmp_path / "keep"
    program = tmp_path / "toy/controller.py"
    program.write_text(program.read_text().replace("switch == 3", "False"))
    _, answer, _ = winnow("replay", trace, "--keep", keep, "--target", program.parent)
    (attempt,) = answer["attempts"]
    assert attempt["violation"] is None and attempt["doubted_violation"] is None
    assert "stopped by a crash" in (keep / "replay-1/machine-0/collected.txt").read_text()


def test_a_folder_that_holds_files_is_refused_and_left_alone(tmp_path: Path) -> None:
    trace = talkative_failure(tmp_path, "true")
    before = sorted(tmp_path.rglob("*"))
    status, _, errors = winnow("replay", trace, "--keep", tmp_path)
    assert status == 2 and "holds files already" in errors
    assert sorted(tmp_path.rglob("*")) == before


def test_what_does_not_fit_is_named_and_the_end_of_a_log_is_kept(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(evidence, "MOST_LOG_BYTES", 10_000)
    monkeypatch.setattr(evidence, "MOST_FOLDER_BYTES", 100)
    trace = read_trace(talkative_failure(tmp_path, "true"))
    attempt = Replayer(trace, options=Options(evidence=tmp_path / "keep")).attempt()
    kept = tmp_path / "keep" / attempt.run_id
    log = "".join((kept / f"machine-0/controller.log{it}").read_text() for it in (".1", ""))
    assert 5000 < len(log) < 10_100 and log.endswith("the planted bug\n")
    named = {line.partition(":")[0] for line in (kept / "left-out.txt").read_text().splitlines()}
    assert named == {"machine-0/controller.log", "here/controller.py"}


def test_a_core_that_lacks_a_large_mapping_is_named(tmp_path: Path) -> None:
    code = """
def react(switch):
    heap = __import__("mmap").mmap(-1, 2**31, flags=0x4002)  # private, and with no reserve
    heap[0] = 1
    __import__("ctypes").string_at(0)
"""
    trace = failure(tmp_path, make_target(tmp_path / "toy", code), 1)
    assert winnow("replay", trace, "--keep", tmp_path / "keep")[0] == 1
    (core,) = (tmp_path / "keep/replay-1/cores").glob("*.core")
    assert f"cores/{core.name}: its largest" in (core.parents[1] / "left-out.txt").read_text()


@pytest.mark.skipif(not shutil.which("gdb"), reason="gdb is not installed")
@pytest.mark.parametrize("clock", [[], ["--real-time"]], ids=["skipping", "in real time"])
def test_gdb_finds_the_faulty_line_and_its_data_in_the_core(
    tmp_path: Path, clock: list[str]
) -> None:
    code = "def react(switch):\n    os.execv('faulty', ['faulty'])"
    toy = make_target(tmp_path / "toy", code, top='files = ["faulty"]')
    (tmp_path / "faulty.c").write_text(FAULTY)
    subprocess.run(["gcc", "-g", "faulty.c", "-o", toy / "faulty"], cwd=tmp_path, check=True)
    assert winnow("replay", failure(tmp_path, toy, 1), "--keep", tmp_path / "keep", *clock)[0] == 1
    (core,) = (tmp_path / "keep/replay-1/cores").glob("*.core")
    questions = ["-ex=bt", "-ex=faas print route->hops", "-ex=thread apply all bt"]
    gdb = ["gdb", "-nx", "-batch", *questions, str(core.with_name("faulty")), str(core)]
    said = subprocess.run(gdb, capture_output=True, text=True, check=False).stdout
    assert "faulty.c:9" in said and "= 4711" in said and "wait_for_news" in said, said
