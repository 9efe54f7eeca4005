"""What the clients send: failing traces whose causes are known, bulk traces, and campaigns."""

import random
import tempfile
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from bench.corpus import make_case
from winnow.testbed.recorder import record
from winnow.trace.events import Trace
from winnow.trace.file import encode_trace, read_trace
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.targets.target import Check, Target, TargetFile
from winnow.trace.topologies.topology import Link
from winnow.trace.topologies.topology_file import load_topology

_TRIPWIRE = Path(__file__).with_name("tripwire.py")
_CAMPAIGN_TOPOLOGY = "mesh:4"
# Longer runs pile up behind the minimizations, and a night then hardly gets its turn.
_RUN_EVENTS = 40
_LONGEST_NIGHT_S = 30 * 86_400  # more than any two clocks differ by

# Neither is a race, so a busy machine does not change what causes them.
KESTREL_BUGS = ("tenth-move", "assumed-master")


class Specimen(NamedTuple):
    trace: Trace
    cause: tuple[int, ...]
    is_certain: bool  # the cause fails every time, and nothing else ever does

    def labelled(self, label: str, starts: Path, name: str | None = None) -> bytes:
        """A copy of the trace with a label, by which its job can be told from all others."""
        header = replace(self.trace.header, target=self.target(label, starts, name))
        return encode_trace(replace(self.trace, header=header))

    def target(self, label: str, starts: Path, name: str | None = None) -> Target:
        target = self.trace.header.target
        env = target.env | {"LABEL": label, "STARTS": str(starts)}
        return replace(target, name=name or label, env=env)


def tripwire(name: str, wires: list[Link], chance: float = 1.0) -> Target:
    return Target(
        name=name,
        command=("{python}", "-S", "{here}/tripwire.py", "{openflow_port}"),
        env={"WIRES": ",".join(f"{link.a}:{link.a_port}" for link in wires), "CHANCE": str(chance)},
        check=Check(invariants=("crash",)),
        files=(TargetFile("tripwire.py", _TRIPWIRE.read_bytes()),),
    )


def tripwire_specimen(rng: random.Random, wires: int, flaps: int, chance: float = 1.0) -> Specimen:
    """A failing trace of the test controller, in which `wires` link failures cause the crash.

    They are hidden among `flaps` other link failures that do not matter.
    """
    switches = next(count for count in range(5, 100) if count * (count - 1) >= 2 * (wires + 5))
    topology = load_topology(f"mesh:{switches}")
    links = rng.sample(topology.links, len(topology.links))
    needed, others = links[:wires], links[wires:]
    bursts = [[Line("link-down", a=link.a, b=link.b, id="cause")] for link in needed]
    for link in rng.choices(others, k=flaps):
        flap = [Line("link-down", a=link.a, b=link.b), Line("link-up", a=link.a, b=link.b)]
        bursts.insert(rng.randrange(len(bursts)), flap)
    inputs = [line for burst in bursts for line in burst]
    lines = []
    for burst in bursts:
        lines += [*burst, SETTLE] if rng.random() < 8 / len(bursts) else burst
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch) / "specimen.trace"
        summary = record(tripwire("tripwire", needed), topology, lines, path)
        trace = read_trace(path)
    if summary.violation is None:
        raise RuntimeError("the tripwire did not crash while it was recorded")
    header = replace(trace.header, target=tripwire("tripwire", needed, chance))
    cause = tuple(number for number, line in enumerate(inputs) if line.id)
    return Specimen(replace(trace, header=header), cause, is_certain=chance == 1)


def kestrel_specimen(bug: str, seed: int) -> Specimen:
    with tempfile.TemporaryDirectory() as scratch:
        case = make_case(bug, seed, "small", Path(scratch))
        return Specimen(read_trace(case.path), case.cause, is_certain=False)


def bulk_trace(specimen: Specimen, rng: random.Random) -> bytes:
    """A trace padded to a random size: mostly a few kB, and one in 150 several MB."""
    is_large = rng.random() < 1 / 150
    size_bytes = rng.randrange(2**20, 9 * 2**20) if is_large else int(rng.lognormvariate(8, 1.2))
    return padded(specimen, rng, size_bytes)


def padded(specimen: Specimen, rng: random.Random, size_bytes: int) -> bytes:
    padding = {"padding": rng.randbytes(16 + size_bytes)}
    return encode_trace(replace(specimen.trace, attachments=padding))


def campaign_request(label: str, rng: random.Random) -> tuple[bytes, int]:
    """The request's body, and its count of runs. One campaign in three can find a failure."""
    topology = load_topology(_CAMPAIGN_TOPOLOGY)
    target = tripwire(label, [rng.choice(topology.links)], chance=rng.choice((0, 0, 1)))
    count = rng.choice((1, 1, 1, 3))
    request = {
        "target": target,
        "topology": topology,
        "seed": rng.randrange(2**32),
        "events": _RUN_EVENTS,
        "count": count,
    }
    return msgspec.json.encode(request), count


def night_request(
    label: str,
    runs: int | None,
    rng: random.Random,
    chance: int | None = None,
    *,
    with_checks: bool = False,
) -> bytes:
    """Asks for a night. Every other night finds one bug again and again, to make duplicates.

    With checks, its coordinator's child must account for every bug of the farm before it can end.
    Its target is then a project of its own, or that would take seven replays for each.
    """
    topology = load_topology(_CAMPAIGN_TOPOLOGY)
    chance = rng.choice((0, 1)) if chance is None else chance
    target = tripwire(label, [rng.choice(topology.links)], chance)
    request = {
        "target": replace(target, project=label) if with_checks else target,
        "topologies": {_CAMPAIGN_TOPOLOGY: topology},
        "seconds": _LONGEST_NIGHT_S,
        "seed": rng.randrange(2**32),
        "events": _RUN_EVENTS,
        "count": runs,
        "with_checks": with_checks,
    }
    return msgspec.json.encode(request)
