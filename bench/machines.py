"""Notes each second what this machine does, for `bench.table`. Run one on each machine of a farm.

    python -m bench.machines worker w01.jsonl --name w01 &

It reads only /proc, and goes on until it is stopped. The first line describes the machine, and each
further one has its counters, which only rise.
"""

import argparse
import os
import re
import socket
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

_TICK_S = 1 / os.sysconf("SC_CLK_TCK")
_DISK = re.compile(r"(vd|sd|xvd)[a-z]+|nvme\d+n\d+")
_SERVICE = re.compile(r"nats-server|winnow\.farm[\w.]*|winnow (store|coordinator|worker)")
TUNNEL = "tunnel"


class Machine(Struct, frozen=True):
    name: str
    kind: str
    cores: int
    loop_s: float  # the CPU time of a fixed loop, by which machines are compared


class Sample(Struct, frozen=True, array_like=True):
    unix_s: float
    # Core-seconds: in programs; in the kernel's interrupts, which are mostly the network's; idle
    # with a request to the disk open; taken by the hypervisor; and idle.
    computing_s: float
    interrupts_s: float
    disk_wait_s: float
    stolen_s: float
    idle_s: float
    kernel_s: float  # the part of `computing_s` that the kernel took
    disk_busy_s: float  # of the busiest disk
    written_bytes: int
    sent_bytes: int  # on the busiest interface
    received_bytes: int
    processes: dict[str, float]  # the CPU seconds of the farm's own, by "program pid"


def read(path: Path) -> tuple[Machine, list[Sample]]:
    first, *rest, _unfinished = path.read_bytes().split(b"\n")
    samples = [msgspec.json.decode(line, type=Sample) for line in rest]
    return msgspec.json.decode(first, type=Machine), samples


def _loop_s() -> float:
    began_s = time.process_time()
    sorted({str(number): number for number in range(200_000)})
    return time.process_time() - began_s


def _rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def _processes(tunnel: str | None) -> dict[str, float]:
    """A replay's processes are left out, since they are many and short-lived."""
    seconds: Counter[str] = Counter()
    for folder in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            command = (folder / "cmdline").read_bytes().decode(errors="replace").replace("\0", " ")
            if tunnel and (folder / "comm").read_text().strip() == tunnel:
                name = TUNNEL
            elif (service := _SERVICE.search(command)) and "worker.child" not in command:
                name = f"{service[0]} {folder.name}"
            else:
                continue
            fields = (folder / "stat").read_text().rpartition(")")[2].split()
            seconds[name] += int(fields[11]) + int(fields[12])
    return {name: round(ticks * _TICK_S, 2) for name, ticks in seconds.items()}


def sample(tunnel: str | None = None) -> Sample:
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, _rows("/proc/stat")[0][1:9])
    ticks = user + nice + system, irq + softirq, iowait, steal, idle
    disks = [row for row in _rows("/proc/diskstats") if _DISK.fullmatch(row[2])]
    links = [row for row in _rows("/proc/net/dev")[2:] if row[0] != "lo"]
    computing_s, interrupts_s, disk_wait_s, stolen_s, idle_s = (
        round(n * _TICK_S, 2) for n in ticks
    )
    return Sample(
        round(time.time(), 2),
        computing_s,
        interrupts_s,
        disk_wait_s,
        stolen_s,
        idle_s,
        kernel_s=round(system * _TICK_S, 2),
        disk_busy_s=max((int(row[12]) for row in disks), default=0) / 1000,
        written_bytes=sum(int(row[9]) for row in disks) * 512,
        sent_bytes=max((int(row[9]) for row in links), default=0),
        received_bytes=max((int(row[1]) for row in links), default=0),
        processes=_processes(tunnel),
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("kind", choices=("worker", "store", "coordinator", "client"))
    parser.add_argument("out", type=Path)
    parser.add_argument("--name", default=socket.gethostname(), help="as the workers' --name")
    parser.add_argument("--tunnel", help="the name of a program that carries the machine's traffic")
    arguments = parser.parse_args()
    loop_s = min(_loop_s() for _ in range(5))
    machine = Machine(arguments.name, arguments.kind, os.cpu_count() or 1, round(loop_s, 4))
    with arguments.out.open("wb", buffering=0) as out:
        out.write(msgspec.json.encode(machine) + b"\n")
        while True:
            out.write(msgspec.json.encode(sample(arguments.tunnel)) + b"\n")
            time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
