"""A time in one of the kernel's files is moved on or noticed, however the file was reached."""

import pytest

from tests.testbed.clock.bench import Bench

_AFTER_A_SKIP = "import ctypes, os, signal, subprocess, tempfile\ntime.sleep(100)\n"


@pytest.mark.parametrize(
    "opening",
    [
        "os.open('/proc/self/../uptime', 0)",
        "os.open('uptime', 0, dir_fd=os.open('/proc', 0))",
        "os.chdir('/proc') or os.open('./uptime', 0)",
        "os.symlink('/proc/uptime', folder + '/link') or os.open(folder + '/link', 0)",
        "ctypes.CDLL(None).syscall(437, -100, b'/proc/uptime', bytes(24), 24)",
    ],
    ids=["dots", "openat", "relative", "link", "openat2"],
)
def test_the_uptime_follows_skipped_time_by_any_path(bench: Bench, opening: str) -> None:
    code = f"""
with tempfile.TemporaryDirectory() as folder:
    uptime = {opening}
time.sleep(100)
before_s = time.clock_gettime(time.CLOCK_BOOTTIME)
time.sleep(1)
assert before_s < float(os.read(uptime, 99).split()[0]) <= time.clock_gettime(time.CLOCK_BOOTTIME)
"""
    bench.python(_AFTER_A_SKIP + code)
    assert bench.poller.skipped_s > 150 and not bench.clock.obstacle


def test_a_swapped_file_keeps_its_number_and_flags_though_signals_come(bench: Bench) -> None:
    code = """
signal.signal(signal.SIGUSR1, lambda *_: None)
signal.set_wakeup_fd(os.open(os.devnull, os.O_WRONLY | os.O_NONBLOCK))
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
sender = subprocess.Popen(["sh", "-c", f"for _ in $(seq 5000); do kill -USR1 {os.getpid()}; done"])
os.close(lowest := os.dup(0))
for flags in [0, os.O_CLOEXEC] * 200:
    uptime = ctypes.CDLL(None).open(b"/proc/uptime", flags)
    assert uptime == lowest and os.get_inheritable(uptime) == (not flags)
    assert float(os.read(uptime, 99).split()[0]) > time.clock_gettime(time.CLOCK_BOOTTIME) - 50
    os.close(uptime)
assert signal.pthread_sigmask(signal.SIG_BLOCK, []) == {signal.SIGUSR2}
assert len(os.listdir("/proc/self/fd")) < 20
sender.wait()
"""
    bench.python(_AFTER_A_SKIP + code)
    assert not bench.clock.obstacle


@pytest.mark.parametrize(
    "idle_s",
    [
        "int(open('/proc/stat').read().split()[4]) / 100 / os.cpu_count()",
        "int(open('/proc/stat').readlines()[1].split()[4]) / 100",
        "float(open('/proc/uptime').read().split()[1]) / os.cpu_count()",
    ],
    ids=["all cores", "one core", "uptime"],
)
def test_the_cores_were_idle_in_the_skipped_time(bench: Bench, idle_s: str) -> None:
    said = bench.python(f"import os\nfirst = {idle_s}\ntime.sleep(100)\nprint({idle_s} - first)")
    assert 50 < float(said) < 150 and not bench.clock.obstacle


def test_a_threads_start_is_on_the_controllers_clock(bench: Bench) -> None:
    code = """
stat = subprocess.check_output(["cat", "/proc/thread-self/stat"])
print(time.clock_gettime(time.CLOCK_BOOTTIME) - int(stat.split()[21]) / 100)
"""
    assert -1 < float(bench.python(_AFTER_A_SKIP + code)) < 50


@pytest.mark.parametrize(
    ("code", "is_misled"),
    [
        ("open('/proc/net/tcp')", True),
        ("open('/proc/self/net/../net/tcp')", True),
        ("import socket; socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 4)", True),
        ("kept = open('/proc/stat'); time.sleep(0.5)", True),
        ("open('/proc/self/status'); open('/proc/meminfo')", False),
        ("with tempfile.TemporaryDirectory() as it: open(it + '/timer_list', 'w')", False),
    ],
    ids=["tcp", "tcp by dots", "ss", "idle time kept open", "no time", "only the name"],
)
def test_a_run_proves_nothing_only_if_it_opened_a_time_that_stays_behind(
    bench: Bench, code: str, is_misled: bool
) -> None:
    bench.python(_AFTER_A_SKIP + code)
    assert bench.clock.has_misled == is_misled


def test_sysinfo_gives_the_exact_uptime_however_often_it_is_called(bench: Bench) -> None:
    code = """
details, libc = (ctypes.c_long * 16)(), ctypes.CDLL(None)
for _ in range(20):
    time.sleep(1.37)
    before_s = time.clock_gettime(time.CLOCK_BOOTTIME)
    assert libc.sysinfo(details) == 0 and details[4] > 0
    assert before_s < details[0] <= time.clock_gettime(time.CLOCK_BOOTTIME) + 1
assert libc.sysinfo(None) == -1
"""
    bench.python(_AFTER_A_SKIP + code)
