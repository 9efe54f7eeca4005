"""Programs in which some thread always has work. No time may be skipped for any of them.

    python -m bench.false_skips 10         # seconds for each
    python -m bench.false_skips 10 300     # beside so many threads that block in a read

The timekeeper is made to look as often as it can. Run it on a busy machine too.
"""

import os
import sys
import time
from contextlib import closing
from pathlib import Path

from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.processes.process import Process
from winnow.testbed.system.poller import Poller

_IMPORTS = "import os, queue, select, signal, socket, subprocess, tempfile, threading\n"
_TCP = """server = socket.create_server(("127.0.0.1", 0))
one = socket.create_connection(server.getsockname()); other = server.accept()[0]
"""
_CROWD = """server, crowd = socket.create_server(("127.0.0.1", 0)), []
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])  # or it would kill the crowd's process
for _ in range({}):
    crowd.append(socket.create_connection(server.getsockname()))
    threading.Thread(target=server.accept()[0].recv, args=(1,)).start()
"""
_PING_PONG = """end = one if os.fork() else other
end.settimeout(1000); end is one and end.send(b"x")
while True: end.send(end.recv(1))"""
PROGRAMS = {
    "children": "while True: subprocess.run('/bin/true')",
    "threads": "while True: thread = threading.Thread(); thread.start(); thread.join()",
    "locks": """there, back = queue.Queue(), queue.Queue()
threading.Thread(target=lambda: [back.put(each) for each in iter(there.get, 0)]).start()
while True: there.put(1); back.get(timeout=1000)""",
    "local sockets": f"one, other = socket.socketpair()\n{_PING_PONG}",
    "tcp": _TCP + _PING_PONG,
    "signals": """signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
child = os.fork(); child and os.kill(child, signal.SIGUSR1)
while True: os.kill(signal.sigwaitinfo([signal.SIGUSR1]).si_pid, signal.SIGUSR1)""",
    "parked workers": """one, other = socket.socketpair()
end, jobs = one if os.fork() else other, queue.Queue()
threading.Thread(target=lambda: [end.send(each) for each in iter(jobs.get, 0)]).start()
end is one and jobs.put(b"x")
while True: jobs.put(end.recv(1))""",
    "blocked readers": """server = socket.create_server(("127.0.0.1", 0))
callers = [socket.create_connection(server.getsockname()) for _ in range(8)]
def relay(end, onward):
    while True: onward.send(end.recv(1))
for at in range(8):
    threading.Thread(target=relay, args=(server.accept()[0], callers[at - 1])).start()
callers[0].send(b"x")""",
    "disk": """file = tempfile.TemporaryFile(buffering=0)
while True: os.pwrite(file.fileno(), b"x", 0); os.fsync(file.fileno())""",
}


def main(seconds: float, crowd: int) -> None:
    for name, code in PROGRAMS.items():
        with closing(Poller()) as poller, closing(SkippingClock(poller)) as clock:
            clock.start()
            command = (sys.executable, "-c", _IMPORTS + _CROWD.format(crowd) * bool(crowd) + code)
            process = Process(command, os.environ, Path(), poller, clock)
            waits, skips, end_s = 0, 0, time.monotonic() + seconds
            while time.monotonic() < end_s:
                skipped_s = poller.skipped_s
                clock.pass_time(0.02, 0.0001, may_skip=True)
                poller.serve(poller.wait(0))
                waits, skips = waits + 1, skips + (poller.skipped_s > skipped_s)
            process.kill()
            print(f"{name}: {skips} skips in {waits:,} waits", clock.obstacle, *process.tail)


if __name__ == "__main__":
    main(float(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 0)
