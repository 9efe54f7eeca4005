"""Fair scenarios that set off each of Warden's bugs, under each kind of invariant."""

import json
import random
import shutil
from dataclasses import dataclass
from pathlib import Path

Step = dict[str, object]

_SETTLE: Step = {"do": "settle"}
_ONE_SWITCH = {
    "switches": [1],
    "hosts": [
        {"name": f"h{it}", "mac": f"02:00:00:00:00:0{it}", "ip": f"10.0.0.{it}"}
        | {"switch": 1, "port": it}
        for it in (1, 2)
    ],
    "spare_ports": [{"switch": 1, "port": 3}],
}
_RULE = """
def no_alarm(network):
    entries = (entry for switch in network.switches for entry in network.tables(switch))
    return "an alarm is on" if any(entry.priority == 999 for entry in entries) else None
"""
_STATE = """
[[state]]
name = "mode"
pattern = 'the mode is (?P<mode>\\S+)'
[[invariant]]
name = "one-mode"
state = "mode"
"""
_COMMAND = """
[[invariant]]
name = "no-alarm"
command = ["test", "!", "-e", "{state_dir}/alarm"]
"""
# What each kind of invariant adds to the target's [check].
CHECKS = {
    "blackhole": 'invariants = ["crash", "blackhole"]',
    "function": 'invariants = ["crash", "rules.py:no_alarm"]',
    "command": f'invariants = ["crash"]\n{_COMMAND}',
    "state": f'invariants = ["crash"]\n{_STATE}',
    "never": 'invariants = ["crash"]\nnever = ["CRITICAL"]',
    "exception": 'invariants = ["crash", "exception"]',
    "crash": 'invariants = ["crash"]',
}
_LOST_MOVES = ("restart", "some-restarts", "reconnection")
BUGS = (*_LOST_MOVES, "return", "disk", "spines")


@dataclass(frozen=True)
class Case:
    bug: str
    alarm: str  # one of CHECKS
    seed: int

    def __str__(self) -> str:
        return f"{self.bug}-{self.alarm}-{self.seed}"

    @property
    def is_possible(self) -> bool:
        """Warden forwards frames only on one switch, and may exit once its disk has been full."""
        if self.alarm == "blackhole":
            return self.bug in _LOST_MOVES
        return (self.bug, self.alarm) != ("disk", "crash")

    def write_target(self, folder: Path, is_correct: bool) -> Path:
        replicas = 3 if self.alarm == "state" or self.bug == "disk" else 1
        folder.mkdir(parents=True)
        shutil.copy(Path(__file__).with_name("warden.py"), folder)
        (folder / "rules.py").write_text(_RULE)
        (folder / "target.toml").write_text(
            f'name = "warden"\nreplicas = {replicas}\n'
            'command = ["{python}", "-S", "{here}/warden.py", "{openflow_port}", "{replica}",'
            ' "{state_dir}", "{topology}"]\n'
            f'[env]\nALARM = "{self.alarm}"\nBUG = "{"no-" * is_correct}{self.bug}"\n'
            f"[check]\ngrace = 2\n{CHECKS[self.alarm]}\n"
        )
        return folder / "target.toml"

    def write_topology(self, folder: Path) -> str:
        if self.bug not in _LOST_MOVES:
            return "leaf-spine:8"
        (folder / "network.json").write_text(json.dumps(_ONE_SWITCH))
        return str(folder / "network.json")

    def scenario(self) -> list[Step]:
        """The bug's trigger with waits of the seed's choice, after a few needless inputs."""
        chance = random.Random(self.seed)
        place = {"switch": 1, "port": 2} if self.bug in _LOST_MOVES else {"a": 1, "b": 5}
        kind = "port" if self.bug in _LOST_MOVES else "link"
        flap = [{"do": f"{kind}-down", **place}, {"do": f"{kind}-up", **place}, _SETTLE]
        return [*flap * chance.randint(0, 3), *self._trigger(chance, flap)]

    def _trigger(self, chance: random.Random, noise: list[Step]) -> list[Step]:
        brief_s, calm_s = round(chance.uniform(0.05, 0.3), 2), round(chance.uniform(1.1, 2), 2)
        channel = {"switch": 1, "replica": 0}
        outage = [
            {"do": "channel-down", **channel},
            {"do": "channel-up", **channel, "wait": brief_s},
        ]
        move: Step = {"do": "host-move", "host": "h1", "switch": 1, "port": 3, "wait": calm_s}
        frame: list[Step] = [_SETTLE, {"do": "host-send", "host": "h1", "to": "h2"}]
        frame = [] if self.alarm == "blackhole" else frame
        if self.bug == "reconnection":
            return [
                *outage,
                _SETTLE,
                *noise * 3,
                move,
                outage[0] | {"wait": 0.5},
                outage[1],
                *frame,
            ]
        if self.bug in _LOST_MOVES:
            restart = [{"do": f"controller-{it}", "replica": 0} for it in ("crash", "start")]
            return [*restart, move, *frame]
        if self.bug == "spines":
            down, up = ({"do": f"switch-{it}", "switch": 1} for it in ("down", "up"))
            return [down, _SETTLE, up, _SETTLE, down]
        if self.bug == "disk":
            outage = [{"do": "disk-full", "replica": 0}, {"do": "link-down", "a": 1, "b": 4}]
            outage.append({"do": "disk-free", "replica": 0, "wait": brief_s})
        return [*outage, _SETTLE, _SETTLE | {"wait": 2}]
