"""The timekeeper, with single programs and no network."""

import os
import re
import signal
import socket
import subprocess
import sys
import threading
from contextlib import closing
from pathlib import Path

import pytest

from tests.testbed.clock.bench import Bench
from winnow.testbed.clock import skipping
from winnow.testbed.errors import ControllerError
from winnow.testbed.system.idleness import are_stopped

WAITS = Path(__file__).with_name("waits.py")
WAYS_TO_WAIT = re.findall(r"^def ([a-z]\w+)\(\)", WAITS.read_text(), re.MULTILINE)
LONG_S = 40


@pytest.mark.parametrize("way", WAYS_TO_WAIT)
def test_a_wait_is_skipped_and_ends_on_time(bench: Bench, way: str) -> None:
    waited_s = float(bench.finish(bench.start(sys.executable, str(WAITS), way, str(LONG_S))))
    # Whatever real time a busy machine took may have been added, and nothing else.
    assert LONG_S - 0.001 <= waited_s <= LONG_S + 0.1 + bench.poller.real_s
    assert bench.poller.skipped_s > LONG_S and not bench.clock.obstacle


def test_every_thread_of_a_traced_process_has_stopped_once_it_is_paused(bench: Bench) -> None:
    code = "import threading as t; [t.Thread(target=t.Event().wait).start() for _ in range(50)]"
    process = bench.start(sys.executable, "-c", code + "; print(1, flush=True)")
    while not process.tail:
        bench.poller.serve(bench.poller.wait(0.01))
    process.send_signal(signal.SIGSTOP)
    assert are_stopped(process.pids())
    process.kill()


def test_a_static_program_has_the_same_clock(bench: Bench, tmp_path: Path) -> None:
    source = """#include <stdio.h>\n#include <time.h>\n#include <unistd.h>
    int main(void) { long began = time(0); sleep(100); printf("%ld", time(0) - began); }"""
    program = tmp_path / "sleeper"
    subprocess.run(["cc", "-static", "-xc", "-o", program, "-"], input=source.encode(), check=True)
    assert int(bench.finish(bench.start(str(program)))) >= 99
    assert bench.poller.skipped_s > 50


def test_no_time_is_skipped_while_any_process_works(bench: Bench) -> None:
    sleeper = bench.start("sleep", "1000")
    working = "while time.process_time() < 0.5: pass"
    bench.python(working)
    assert bench.poller.skipped_s == 0
    sleeper.kill()


def test_no_time_is_skipped_between_the_commands_of_a_script(bench: Bench) -> None:
    script = bench.start("sh", "-c", "for _ in $(seq 1000); do /bin/true; done")
    while script.exit_status is None:
        bench.clock.pass_time(0.05, 0.0001, may_skip=True)  # so that it looks very often
        bench.poller.serve(bench.poller.wait(0))
    assert bench.poller.skipped_s == 0


def test_no_time_is_skipped_unless_winnow_is_waiting(bench: Bench) -> None:
    sleeper = bench.start("sleep", "1000")
    bench.poller.wait(0.3)
    bench.clock.pass_time(0.5, 0.5, may_skip=True)
    assert bench.poller.skipped_s <= 0.5
    sleeper.kill()


def test_a_process_that_starts_late_has_the_time_that_the_others_have(bench: Bench) -> None:
    woke_s = float(bench.python("time.sleep(100); print(time.time())"))
    assert 0 < float(bench.python("print(time.time())")) - woke_s < bench.poller.real_s + 0.1


FILES = """
import ctypes, os, struct

def by_statx(name):
    status = ctypes.create_string_buffer(256)
    assert ctypes.CDLL(None).syscall(332, -100, name.encode(), 0, 0xfff, status) == 0
    seconds, nanoseconds = struct.unpack_from("qI", status, 112)
    return seconds * 10**9 + nanoseconds

def changed_ns(name):
    with open(name) as file:
        statuses = os.stat(name), os.lstat(name), os.fstat(file.fileno())
    (agreed_ns,) = {by_statx(name), *(each.st_mtime_ns for each in statuses)}
    return agreed_ns
"""


def test_a_file_keeps_the_time_at_which_the_run_wrote_it(bench: Bench, tmp_path: Path) -> None:
    (tmp_path / "older").touch()
    code = f"""
os.chdir({str(tmp_path)!r})
seen = {{"older": {(tmp_path / "older").stat().st_mtime_ns}}}
for name in "abcde":
    time.sleep(20)
    before_ns = time.time_ns()
    open(name, "w").close()
    seen[name] = changed_ns(name)
    assert before_ns - 10**8 < seen[name] <= time.time_ns()
time.sleep(20)
assert seen == {{name: changed_ns(name) for name in seen}}
"""
    bench.python(FILES + code)
    assert bench.poller.skipped_s > 100


def test_a_time_that_the_run_gives_to_a_file_is_read_back_as_it_was_given(
    bench: Bench, tmp_path: Path
) -> None:
    code = f"""
os.chdir({str(tmp_path)!r})
time.sleep(20)
open("file", "w").close()
for ago_s in (0, 15, 20, 25, 100):
    given_ns = time.time_ns() - ago_s * 10**9
    os.utime("file", ns=(given_ns, given_ns))
    assert changed_ns("file") == given_ns
"""
    bench.python(FILES + code)


def test_a_service_outside_the_run_gets_real_time_to_answer(bench: Bench) -> None:
    with socket.create_server(("127.0.0.1", 0)) as service:

        def answer_slowly() -> None:
            with service.accept()[0] as connection:
                threading.Event().wait(0.3)
                connection.send(b"!")

        threading.Thread(target=answer_slowly, daemon=True).start()
        asking = f"import socket; socket.create_connection({service.getsockname()}, 5).recv(1)"
        bench.python(asking)


def test_a_lasting_connection_to_the_outside_means_real_time(bench: Bench) -> None:
    with socket.create_server(("127.0.0.1", 0)) as service:
        address = service.getsockname()
        bench.python(f"import socket; kept = socket.create_connection({address}); time.sleep(2)")
    assert "is connected to a program outside the run" in bench.clock.obstacle
    assert bench.poller.skipped_s == 0


def test_a_wait_that_cannot_be_seen_ends_the_skipping_but_keeps_the_lead(bench: Bench) -> None:
    io_uring_setup = "import ctypes; ctypes.CDLL(None).syscall(425, 0, 0)"
    woke_s = float(bench.python(f"time.sleep(100); {io_uring_setup}; print(time.time())"))
    assert "uses io_uring" in bench.clock.obstacle
    skipped_s = bench.poller.skipped_s
    assert float(bench.python("time.sleep(0.1); print(time.time())")) > woke_s
    assert bench.poller.skipped_s == skipped_s


def test_without_the_timekeeper_time_is_real_and_the_reason_is_given(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setattr(skipping, "TIMEKEEPER", tmp_path / "missing")
    with closing(Bench()) as bench:
        bench.clock.start()
        bench.python("time.sleep(0.1)")
    assert "was not built" in bench.clock.obstacle


def test_where_ptrace_is_refused_time_is_real_and_the_reason_is_given(
    bench: Bench, tmp_path: Path
) -> None:
    """A process can have only one tracer, so a second timekeeper inside the first is refused."""
    inner = f"""import sys; sys.path.insert(0, {str(Path(__file__).parents[3])!r})
from tests.testbed.clock.bench import Bench
bench = Bench(); bench.clock.start(); bench.python("time.sleep(0.1)")
print(bench.clock.obstacle)"""
    assert "ptrace is not allowed" in bench.python(inner)


@pytest.mark.parametrize("call", ["SYS_pidfd_open", "SYS_signalfd4"])
def test_where_a_call_that_it_needs_is_refused_time_is_real(
    call: str, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    source = f"""#include <linux/filter.h>\n#include <sys/prctl.h>\n#include <sys/syscall.h>
    #include <linux/seccomp.h>\n#include <unistd.h>
    int main(int count, char **words) {{
        struct sock_filter rules[] = {{
            BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, {call}, 0, 1),
            BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | 1), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)}};
        prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){{4, rules}});
        execv("{skipping.TIMEKEEPER}", words);
    }}"""
    refusing = tmp_path / "refusing"
    subprocess.run(["cc", "-xc", "-o", refusing, "-"], input=source.encode(), check=True)
    monkeypatch.setattr(skipping, "TIMEKEEPER", refusing)
    with closing(Bench()) as bench:
        bench.clock.start()
        assert "not allowed here" in bench.clock.obstacle and not bench.clock.is_skipping


def test_the_timekeepers_death_is_an_error_and_no_crash_of_the_controller(bench: Bench) -> None:
    sleeper = bench.start("sleep", "1000")
    os.kill(bench.clock.pids[0], signal.SIGKILL)
    with pytest.raises(ControllerError, match="timekeeper has died") as raised:
        bench.finish(sleeper)
    assert raised.value.outcome.ending == "lost"


def test_a_port_that_opens_ends_winnows_wait_at_once(bench: Bench) -> None:
    code = "import socket, time; time.sleep(50); it = socket.create_server(('127.0.0.1', 0))"
    server = bench.start(sys.executable, "-c", f"{code}; time.sleep(5000)")
    while not bench.clock.opened_listeners:
        bench.clock.pass_time(1000, 1000, may_skip=True)
        bench.poller.serve(bench.poller.wait(0))
    server.kill()
    assert bench.poller.skipped_s <= 50


_LOOKS_AT_FILES = r"""
#include <fcntl.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static struct stat status;
static __attribute__((noinline)) long look(const char *path) {
    long result;
    register long flags asm("r10") = 0;
    asm volatile(CALL : "rcx", "r11", "memory");
    return result;
}
int main(int count, char **words) {
    struct rusage usage;
    creat(words[2], 0600); /* a few ticks before the first skip, which makes it old */
    for (clock_t began = clock(); clock() - began < CLOCKS_PER_SEC / 30;)
        continue;
    sleep(100);
    for (int round = 0; round < 5000; round++)
        if (look(words[2]) || !S_ISREG(status.st_mode))
            return 1;
    for (int round = 0; round < 5000; round++)
        if (look("/dev/full") || !S_ISCHR(status.st_mode) || look("/no/such/file") != -2)
            return 1;
    getrusage(RUSAGE_SELF, &usage);
    long before_s = time(0);
    creat(words[1], 0600);
    printf("%ld", usage.ru_nvcsw);
    return look(words[1]) || status.st_mtime < before_s - 1;
}
"""


@pytest.mark.parametrize(
    "call",
    [
        '"mov $4, %%eax; syscall" : "=&a"(result) : "D"(path), "S"(&status)',
        '"mov $262, %%eax; syscall" : "=&a"(result) : "D"(0), "S"(path), "d"(&status), "r"(flags)',
    ],
    ids=["stat", "newfstatat"],
)
def test_a_look_at_an_old_file_costs_no_stop_and_a_new_file_still_shows_skipped_time(
    bench: Bench, tmp_path: Path, call: str
) -> None:
    program, source = tmp_path / "looker", _LOOKS_AT_FILES.replace("CALL", call).encode()
    subprocess.run(["cc", "-static-pie", "-xc", "-o", program, "-"], input=source, check=True)
    paths = program, tmp_path / "new", tmp_path / "early"
    assert int(bench.finish(bench.start(*map(str, paths)))) < 1000
