"""A build of Heron, and a scenario in which one bug's cause lies buried in noise."""

import dataclasses
import itertools
import json
import random
import shutil
from collections.abc import Iterator
from pathlib import Path

from bench.second_controller.causes import CAUSES, SETTLE, Line, Stage
from winnow.trace.topologies.topology_file import load_topology

HERON = Path(__file__).parents[2] / "targets" / "heron"
NEED_ONE_MASTER = ("single-claim", "spent-guards", "early-move")
# Moves in the noise would be further causes of these.
FIRED_BY_MOVES = ("late-sweep", "thin-digest", "early-move", "cached-trees", "stale-barrier")


@dataclasses.dataclass(frozen=True)
class Case:
    bug: str
    topology: str
    noise_inputs: int
    seed: int
    # Half of the failing links are then at the cause's own switches, and each settle has a `wait`.
    has_close_noise: bool = False
    is_far: bool = False  # its cause is in FAR_CAUSES, and the noise moves the peers of its host

    @property
    def name(self) -> str:
        name = f"{self.bug}-{Path(self.topology).stem.replace(':', '')}-{self.seed}"
        return f"{name}-close" if self.has_close_noise else name

    def options(self) -> dict[str, str]:
        """The seed chooses whatever the bug leaves open."""
        chance = random.Random(f"{self.bug} {self.seed}")
        mastership = chance.choice(["shared", "priority"])
        if self.bug in NEED_ONE_MASTER or self.bug == "thin-digest":
            mastership = "shared" if self.bug == "thin-digest" else "priority"
        debounce_s = 0.15 if self.bug == "cached-trees" else chance.choice([0.04, 0.08, 0.12])
        return {
            "--wire": ("opaque", "u32", "lines")[self.seed % 3],
            "--mastership": mastership,
            "--paths": "random" if self.topology.startswith(("ring", "mesh")) else "lowest",
            "--heartbeat-s": str(chance.choice([0.1, 0.15, 0.2])),
            "--debounce-s": str(debounce_s),
        }

    def write_target(self, folder: Path, bugs: list[str]) -> Path:
        shutil.copytree(HERON, folder, dirs_exist_ok=True)
        options = self.options()
        words = [*itertools.chain(*options.items()), *(f"--bug={bug}" for bug in bugs)]
        text = (HERON / "heron.toml").read_text()
        text = text.replace('"{state_dir}"]', f'"{{state_dir}}", {json.dumps(words)[1:]}')
        path = folder / "heron.toml"
        path.write_text(text.replace('"u32"', json.dumps(options["--wire"])))
        return path

    def scenario(self) -> list[Line]:
        stage = Stage(load_topology(self.topology))
        bursts = CAUSES[self.bug](stage)
        return self.bury(bursts, noise_for(self, stage, bursts))

    def bury(self, bursts: list[list[Line]], noise: Iterator[list[Line]]) -> list[Line]:
        """The inputs of the cause get the ids cause-1, cause-2 and so on."""
        numbers = itertools.count(1)
        settle = {**SETTLE, "wait": 0.15} if self.has_close_noise else SETTLE
        lines: list[Line] = []
        for burst in bursts:
            inputs = 0
            while inputs < self.noise_inputs // len(bursts):
                for line in next(noise):
                    lines += [line, settle]
                    inputs += 1
            for line in burst:
                is_input = line["do"] != "settle"
                lines.append({**line, "id": f"cause-{next(numbers)}"} if is_input else line)
            lines.append(SETTLE)
        return lines


def noise_for(case: Case, stage: Stage, bursts: list[list[Line]]) -> Iterator[list[Line]]:
    """Faults with their recoveries, which leave alone what the cause names."""
    chance = random.Random(case.seed)
    topology = stage.topology
    named = {line.get(key) for burst in bursts for line in burst for key in ("a", "b", "switch")}
    links = [link for link in topology.links if not {link.a, link.b} <= named]
    close = [link for link in links if case.has_close_noise and named & {link.a, link.b}]
    links += close * (len(links) // len(close)) if close else []
    switches = [switch for switch in topology.switches if switch not in named]
    spares = [spare for spare in stage.spares if spare.switch not in named]
    if case.bug == "spent-guards":
        edges = {host.switch for host in topology.hosts} | {spare.switch for spare in spares}
        switches = [switch for switch in switches if switch not in edges]
    while True:
        roll = chance.random()
        if roll < 0.6:
            link = chance.choice(links)
            yield [{"do": do, "a": link.a, "b": link.b} for do in ("link-down", "link-up")]
        elif roll < 0.8:
            sender, receiver = chance.sample(topology.hosts, 2)
            yield [{"do": "host-send", "host": sender.name, "to": receiver.name}]
        elif roll < 0.88 and switches:
            switch = chance.choice(switches)
            yield [{"do": do, "switch": switch} for do in ("switch-down", "switch-up")]
        elif 0.88 <= roll < 0.92 and switches:
            channel = {"switch": chance.choice(switches), "replica": chance.randrange(3)}
            yield [{"do": do, **channel} for do in ("channel-down", "channel-up")]
        elif 0.92 <= roll < 0.98 and case.bug not in FIRED_BY_MOVES:
            host = chance.choice(stage.peers) if case.is_far else topology.hosts[-1]
            yield [
                {"do": "host-move", "host": host.name, "switch": place.switch, "port": place.port}
                for place in (chance.choice(spares), host)
            ]
        elif roll >= 0.98:
            fault, recovery = chance.choice(
                [
                    ("controller-crash", "controller-start"),
                    ("controller-pause", "controller-resume"),
                    ("partition", "heal"),
                ]
            )
            yield [
                {"do": fault, "replica": "backup", "as": "victim"},
                {"do": recovery, "replica": "victim"},
            ]
