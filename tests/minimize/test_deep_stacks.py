"""Two different exceptions of a controller in Java are two violations, however deep their stacks.

The controller has two bugs, and both strike when an edge port fails:

- if no link has changed yet, `routesOf` throws a NullPointerException;
- if one has, `withdraw` throws an IllegalStateException.

The JVM prints the exception and then DEPTH frames and a few more. A server on Netty has 20 to 30.
"""

import shutil
import subprocess
from pathlib import Path

import pytest

from tests.minimize.toy import winnow

pytestmark = [
    pytest.mark.skipif(not shutil.which("javac"), reason="no JDK is installed"),
    pytest.mark.parametrize("depth", [2, 150], ids=["shallow", "deep"]),
]

SOURCE = """
import java.io.*;
import java.net.*;
import java.nio.ByteBuffer;

public class Toy {
    static final int DEPTH = Integer.parseInt(System.getenv("DEPTH"));
    static volatile boolean linkChanged;

    static void routesOf() { throw new NullPointerException("no routes yet"); }
    static void withdraw() { throw new IllegalStateException("route is stale"); }

    static void dispatch(int depth, int port) {
        if (depth > 0) dispatch(depth - 1, port);
        else if (port <= 2) linkChanged = true;
        else if (linkChanged) withdraw();
        else routesOf();
    }

    static void serve(Socket socket) {
        try (socket) {
            socket.getOutputStream().write(new byte[] {4, 0, 0, 8, 0, 0, 0, 1});
            DataInputStream in = new DataInputStream(socket.getInputStream());
            while (true) {
                byte[] head = new byte[8];
                in.readFully(head);
                byte[] body = new byte[(ByteBuffer.wrap(head).getShort(2) & 0xffff) - 8];
                in.readFully(body);
                if (head[1] == 12) dispatch(DEPTH, ByteBuffer.wrap(body).getInt(8));
            }
        } catch (IOException closed) {
        }
    }

    public static void main(String[] words) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            synchronized (Toy.class) {
                error.printStackTrace();
                Runtime.getRuntime().halt(1);
            }
        });
        ServerSocket server = new ServerSocket(Integer.parseInt(words[0]));
        while (true) {
            Socket socket = server.accept();
            new Thread(() -> serve(socket)).start();
        }
    }
}
"""

TARGET = """
name = "java-toy"
files = ["*.class"]
command = ["java", "-Xshare:auto", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC",
           "-XX:-UsePerfData", "-cp", "{here}", "Toy", "{openflow_port}"]
[env]
DEPTH = "%d"
[check]
invariants = ["crash"]
grace = 0.5
"""

AFTER_A_LINK = (
    '{"do": "link-down", "a": 1, "b": 2}\n{"do": "settle"}\n'
    '{"do": "port-down", "switch": 3, "port": 3}\n'
)


def build(folder: Path, depth: int) -> Path:
    (folder / "Toy.java").write_text(SOURCE)
    subprocess.run(["javac", "Toy.java"], cwd=folder, check=True)
    (folder / "target.toml").write_text(TARGET % depth)
    return folder


def exception_in(trace: Path | str) -> str:
    shown = "".join(winnow("show", trace, "--logs")[1]["logs"])
    (name,) = (each for each in ("NullPointerException", "IllegalStateException") if each in shown)
    return name


def test_a_certified_result_ends_in_the_exception_that_was_recorded(
    tmp_path: Path, depth: int
) -> None:
    target, trace, result = build(tmp_path, depth), tmp_path / "a.trace", tmp_path / "min.trace"
    (tmp_path / "inputs").write_text(AFTER_A_LINK)
    assert winnow("record", target, "-t", "ring:4", "-s", tmp_path / "inputs", "-o", trace)[0] == 1
    assert exception_in(trace) == "IllegalStateException"
    status, found, errors = winnow("minimize", trace, "-o", result, "--jobs", 2)
    assert status == 0, errors
    assert exception_in(result) == "IllegalStateException", (
        f"an IllegalStateException in withdraw() was recorded. The result has {found['inputs']} "
        f"input, is certified at {found['certificate']['reproduced']} of 5 with the doubt "
        f"{found['doubt']!r}, and its replays end in a {exception_in(result)} in routesOf()"
    )
