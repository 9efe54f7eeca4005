"""A stepped replay stops the clocks, opens shells, and waits for a debugger."""

import json
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

from tests.minimize.toy import failure, make_target, winnow
from winnow.testbed.system.jdwp import _Packets
from winnow.trace.file import read_trace

# It fails only if the second link goes down soon after the first, by each of its clocks.
SOON = """
times = []
def react(switch):
    times.append((time.monotonic(), time.time()))
    assert len(times) < 3 or max(new - old for old, new in zip(times[0], times[2])) > 1.5
"""
# Each replica counts time in the same way, and any of them may fail.
TICKS = """
import threading
def tick():
    while not time.sleep(0.02):
        with open(f"{os.environ['STATE']}/ticks", "a") as ticks:
            ticks.write(".")
threading.Thread(target=tick, daemon=True).start()
def react(switch): raise ValueError
"""


class Stepped:
    def __init__(self, process: "subprocess.Popen[str]") -> None:
        self.process = process

    def until(self, pattern: str) -> re.Match[str]:
        assert self.process.stderr
        return next(filter(None, (re.search(pattern, line) for line in self.process.stderr)))

    def say(self, line: str) -> None:
        print(line, file=self.process.stdin, flush=True)

    def answer(self) -> Any:
        return json.loads(self.process.communicate("")[0])


@contextmanager
def stepped(trace: Path, *words: object, stdin: int = subprocess.PIPE) -> Iterator[Stepped]:
    command = [sys.executable, "-m", "winnow", "replay", str(trace), "--json", *map(str, words)]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=stdin, stdout=pipe, stderr=pipe, text=True) as process:
        try:
            yield Stepped(process)
        finally:
            process.terminate()


@pytest.fixture(scope="module")
def soon(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("soon")
    return failure(folder, make_target(folder / "target", SOON), 2)


def test_a_long_stop_hides_no_bug_that_hangs_on_time(soon: Path, tmp_path: Path) -> None:
    with stepped(soon, "--step", "--logs", tmp_path) as replay:
        replay.say("next")
        replay.until("Next is input 1")
        replay.say("shell 0 sleep 2; echo awake in $STATE_DIR | awk '{print $1, $3}'; exit 3")
        assert Path(replay.until(r"^awake (/.*)")[1]).is_dir()
        replay.until("It exited with status 3")
        assert replay.answer()["reproduced"] == 1
    assert read_trace(tmp_path / "replay-1.trace").summary.violation


def test_a_shell_has_a_terminal_of_its_own(soon: Path) -> None:
    keyboard, terminal = os.openpty()
    with stepped(soon, "--step", stdin=terminal) as replay:
        replay.until("Next is input 0")
        os.write(keyboard, b"shell 0\n")
        assert replay.process.stderr
        while replay.process.stderr.read(1) not in "#$":  # its prompt
            pass
        os.write(keyboard, b"tty; echo replica $((REPLICA + 40)); exit 5\r")
        assert replay.until(r"/dev/pts/\d+")[0] != os.ttyname(terminal)
        replay.until("replica 40")
        replay.until("It exited with status 5")
        os.write(keyboard, b"continue\ncontinue\n")
        assert json.loads(replay.process.communicate()[0])["reproduced"] == 1
    os.close(keyboard)
    os.close(terminal)


def test_the_other_clocks_wait_while_gdb_holds_the_debugged_process(tmp_path: Path) -> None:
    top = "replicas = 2\nenv = { STATE = '{state_dir}' }"
    trace = failure(tmp_path, make_target(tmp_path / "target", TICKS, top=top), 1)
    with stepped(trace, "--debug", "1") as replay:
        pid = replay.until(r"replica 1 with `gdb -p (\d+)`")[1]
        replay.say("shell 0 echo at $STATE_DIR")
        ticks = Path(replay.until("^at (.*)")[1], "ticks")
        # The second's clock stops a moment after gdb has attached, so that waits for a lull.
        lull = f"while a=$(wc -c <{ticks}); sleep 1; [ $a != $(wc -c <{ticks}) ]; do :; done"
        command = ["gdb", "-nx", "-readnever", "-batch", "-p", pid, "-ex", f"shell {lull}"]
        subprocess.run(command, capture_output=True, check=True, timeout=120)
        size = ticks.stat().st_size
        while ticks.stat().st_size == size:
            time.sleep(0.01)
        assert replay.answer()["reproduced"] == 1


JAVA = """
import java.io.*;
import java.net.*;
import java.util.*;

public class Toy {
    static void react(int kind) {
        Runtime.getRuntime().halt(3);
    }

    static void serve(Socket socket) {
        try {
            socket.getOutputStream().write(HexFormat.of().parseHex("0400000800000001"));
            for (var in = new DataInputStream(socket.getInputStream()); ; ) {
                byte[] head = in.readNBytes(8);
                in.readNBytes(((head[2] & 255) << 8 | head[3] & 255) - 8);
                if (head[1] == 12) react(head[1]);
            }
        } catch (Exception ended) {
        }
    }

    public static void main(String[] words) throws IOException {
        for (var listener = new ServerSocket(Integer.parseInt(words[0])); ; ) {
            var socket = listener.accept();
            new Thread(() -> serve(socket)).start();
        }
    }
}
"""


def test_the_run_waits_while_a_java_debugger_has_suspended_its_jvm(tmp_path: Path) -> None:
    (tmp_path / "Toy.java").write_text(JAVA)
    subprocess.run(["javac", "-g", tmp_path / "Toy.java"], check=True)
    (tmp_path / "target.toml").write_text(
        'files = ["Toy.class"]\ncommand = ["java", "-cp", "{here}", "Toy", "{openflow_port}"]\n'
        '[check]\ninvariants = ["crash"]\ngrace = 1\n'
    )
    with stepped(failure(tmp_path, tmp_path, 1), "--debug", "0", "--logs", tmp_path) as replay:
        command = replay.until("`(jdb -attach .*?)`")[1].split()
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as jdb:
            assert jdb.stdout
            print("stop in Toy.react", file=jdb.stdin, flush=True)
            next(line for line in jdb.stdout if "Set breakpoint" in line)
            replay.say("continue")
            next(line for line in jdb.stdout if "Toy.react(), line=" in line)
            time.sleep(3)  # in which the run would have ended, with the JVM seeming idle
            jdb.send_signal(signal.SIGKILL)
        assert replay.answer()["reproduced"] == 1


def test_a_debuggers_packets_are_found_however_they_are_cut() -> None:
    packets = [(11 + size).to_bytes(4) + bytes(7 + size) for size in (0, 5, 300)]
    stream, reader = b"JDWP-Handshake" + b"".join(packets), _Packets()
    cut = (stream[at : at + 3] for at in range(0, len(stream), 3))
    assert [packet for data in cut for packet in reader.ended_by(data)] == packets


def test_a_process_that_the_target_lacks_cannot_be_debugged(soon: Path) -> None:
    status, answer, _ = winnow("replay", soon, "--debug", "0:etcd")
    assert status == 2 and "such as 0:controller" in answer["error"]
