"""The controllers that are fuzzed, and how to tell which of their bugs a failure is."""

import json
import re
import shutil
import tomllib
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field, replace
from pathlib import Path

from bench.corpus.catalogue import BUGS as KESTREL_BUGS
from bench.second_controller.cases import Case
from winnow.trace.violation import Violation

TARGETS = Path(__file__).parents[2] / "targets"
UNKNOWN = "unknown"
ANOTHER = "another"
EVERY_BUG = "*"


@dataclass(frozen=True)
class PlantedBug:
    invariant: str
    inputs: int  # of its shortest trigger
    is_random: bool = False  # planted to fire only now and then, whatever the order of events
    also_breaks: tuple[str, ...] = ()  # other invariants, as chance has it


@dataclass(frozen=True)
class Subject:
    """A controller with no planted bug, on one topology."""

    family: str  # the column of the tables
    target_file: str  # under targets/
    topology: str
    events: int  # at most, in one run of the fuzzer
    bugs: dict[str, PlantedBug] = field(default_factory=dict)
    weights: tuple[str, ...] = ()  # for the fuzzer, as in "drop=12"

    def write_target(self, folder: Path, seed: int, without: str | None = None) -> Path:
        """The build that this seed is fuzzed on, perhaps with one bug or EVERY_BUG switched off."""
        return TARGETS / self.target_file

    def write_alone(self, folder: Path, seed: int, bug: str) -> Path:
        """The build that has no other planted bug than this one."""
        return self.write_target(folder, seed)

    def fuzzing(self, seed: int) -> dict[str, str]:
        """What the fuzzer adds to the controller's environment."""
        return {}

    def replaying(self) -> dict[str, str]:
        """What a replay or a search adds to it."""
        return {}

    def noting(self, notes: Path) -> dict[str, str]:
        """The environment in which the controller notes its bugs in this file."""
        return {}

    def culprit(self, seed: int, invariant: str, notes: Path, hurt: Collection[str] = ()) -> str:
        """`hurt` has the names of what the followed witness is about: "h7", "2-16"."""
        return UNKNOWN

    def _bug_of(self, seed: int) -> str:
        """For a controller that has only one bug on at a time."""
        return list(self.bugs)[seed % len(self.bugs)]


@dataclass(frozen=True)
class NotingSubject(Subject):
    """Has all its bugs on at once, in PREFIX_BUGS, and notes in PREFIX_NOTES which fired."""

    prefix: str = ""
    # Common bugs end a run before a rare one strikes. These are off while it is fuzzed, and on in
    # every replay. The trace then leaves the choice of bugs to the environment.
    found_without: tuple[str, ...] = ()
    replayed_without: tuple[str, ...] = ()  # these would take the rare bug's trigger away

    def write_target(self, folder: Path, seed: int, without: str | None = None) -> Path:
        if without is not None:
            return self._with(folder, [it for it in self.bugs if without not in (it, EVERY_BUG)])
        return self._with(folder, None) if self.found_without else TARGETS / self.target_file

    def write_alone(self, folder: Path, seed: int, bug: str) -> Path:
        return self._with(folder, [bug])

    def _with(self, folder: Path, bugs: list[str] | None) -> Path:
        original, variable = TARGETS / self.target_file, f"{self.prefix}_BUGS"
        shutil.copytree(original.parent, folder, dirs_exist_ok=True)
        setting = "" if bugs is None else f'{variable} = "{",".join(bugs)}"'
        (folder / original.name).write_text(
            re.sub(f'{variable} = "(all)?"', setting, original.read_text())
        )
        return folder / original.name

    def fuzzing(self, seed: int) -> dict[str, str]:
        return self._all_but(self.found_without)

    def replaying(self) -> dict[str, str]:
        return self._all_but(self.replayed_without)

    def _all_but(self, off: tuple[str, ...]) -> dict[str, str]:
        return {f"{self.prefix}_BUGS": ",".join(bug for bug in self.bugs if bug not in off)}

    def noting(self, notes: Path) -> dict[str, str]:
        return {f"{self.prefix}_NOTES": str(notes)}

    def culprit(self, seed: int, invariant: str, notes: Path, hurt: Collection[str] = ()) -> str:
        """The bug that most often did lasting harm to this invariant. Of equals, the latest.

        One run may hold two bugs, so the notes on what is hurt go first.
        """
        harm: Counter[str] = Counter()
        harm_to_the_hurt: Counter[str] = Counter()
        lines = notes.read_text().splitlines() if notes.exists() else []
        for note in map(json.loads, reversed(lines)):
            bug = self.bugs[note["bug"]]
            if invariant in note.get("breaks", (bug.invariant, *bug.also_breaks)):
                change = {"fired": 1, "mended": -1}.get(note["what"], 0)
                harm[note["bug"]] += change
                harm_to_the_hurt[note["bug"]] += change * (note.get("subject") in hurt)
        lasting = +harm_to_the_hurt or +harm
        return lasting.most_common(1)[0][0] if lasting else UNKNOWN


@dataclass(frozen=True)
class Heron(Subject):
    """Each run has one bug on. The seed chooses it, and Heron's options."""

    def write_target(self, folder: Path, seed: int, without: str | None = None) -> Path:
        bug = self._bug_of(seed)
        case = Case(bug, self.topology, noise_inputs=0, seed=seed // len(self.bugs))
        return case.write_target(folder, [] if without in (bug, EVERY_BUG) else [bug])

    def culprit(self, seed: int, invariant: str, notes: Path, hurt: Collection[str] = ()) -> str:
        bug = self._bug_of(seed)
        return bug if self.bugs[bug].invariant == invariant else UNKNOWN

    def noting(self, notes: Path) -> dict[str, str]:
        return {"HERON_NOTES": str(notes)}

    def culprit_among_all(self, violation: Violation, notes: Path) -> str:
        """For a run with every bug on: the one that was doing this kind of harm at the end."""
        witness = violation.witnesses[0]
        by_symptom = {"crash": "torn-write", "one-master": "single-claim"}
        if violation.invariant in by_symptom or witness.kind == "drop-entry":
            return by_symptom.get(violation.invariant, "retired-group")
        lines = notes.read_text().splitlines() if notes.exists() else []
        states = {(bug, subject): state for bug, subject, state in map(json.loads, lines)}
        active = {key for key, state in states.items() if state}
        bugs = {bug for bug, _ in active}
        on_the_path = {("stale-barrier", f"switch {hop.switch}") for hop in witness.path}
        views = {states.get(("thin-digest", f"replica {number}")) for number in range(3)}
        suspects = {
            "early-move": witness.kind == "leak" and "early-move" in bugs,
            "late-sweep": witness.kind == "no-entry" and ("late-sweep", witness.place) in active,
            "stale-barrier": bool(on_the_path & active),
            "cached-trees": witness.kind.startswith(("dead", "no-")) and "cached-trees" in bugs,
            "thin-digest": len(views) > 1,
        }
        return next((bug for bug, is_suspect in suspects.items() if is_suspect), UNKNOWN)


@dataclass(frozen=True)
class SilentSubject(NotingSubject):
    """Leaves no notes. So it is fuzzed with one bug on, which the seed chooses, and then replayed
    and searched with all of them.
    """

    def write_target(self, folder: Path, seed: int, without: str | None = None) -> Path:
        return super().write_target(folder, seed, without) if without else self._with(folder, None)

    def fuzzing(self, seed: int) -> dict[str, str]:
        return {f"{self.prefix}_BUGS": self._bug_of(seed)}

    def noting(self, notes: Path) -> dict[str, str]:
        return {}

    def culprit(self, seed: int, invariant: str, notes: Path, hurt: Collection[str] = ()) -> str:
        return self._bug_of(seed)


_PLOVER = {
    "forgotten-script": PlantedBug("blackhole", 3),
    "cleared-backlog": PlantedBug("blackhole", 2),
    "deaf-subscriber": PlantedBug("blackhole", 3),
    "endless-lock": PlantedBug("one-master", 3),
}
_FULMAR = dict.fromkeys(
    ("lost-wakeup", "hopeful-cache"),
    PlantedBug("blackhole", 2, also_breaks=("loop", "isolation", "intent")),
)
_PETREL = {**_FULMAR, "deposed-write": PlantedBug("crash", 2)}
_KESTREL = {
    name: PlantedBug(bug.invariant, bug.minimum_inputs, bug.is_flaky)
    for name, bug in KESTREL_BUGS.items()
}
# `spent-guards` needs a reload, which heron.toml does not offer to the fuzzer.
_HERON = {
    "cached-trees": PlantedBug("blackhole", 2),
    "retired-group": PlantedBug("blackhole", 2),
    "late-sweep": PlantedBug("blackhole", 2),
    "single-claim": PlantedBug("one-master", 2),
    "torn-write": PlantedBug("crash", 3),
    "thin-digest": PlantedBug("blackhole", 2),
    "early-move": PlantedBug("isolation", 2),
    "stale-barrier": PlantedBug("blackhole", 4, is_random=True),
}

_OSPREY = {
    "late-watch": PlantedBug("blackhole", 2, also_breaks=("loop", "isolation", "one-master")),
    "stale-reply": PlantedBug("blackhole", 2, also_breaks=("loop", "isolation")),
    "inherited-key": PlantedBug("one-master", 2),
    "early-repair": PlantedBug("crash", 3),
}

# Gannet is the blind test for telling bugs apart, so its bugs are named only in its own folder.
_GANNET = {
    name: PlantedBug(**fields)
    for name, fields in tomllib.loads((TARGETS / "gannet" / "bugs.toml").read_text()).items()
}

# Tern is held back: nothing is tuned on it, and the bench knows only the names of its bugs.
_TERN = {
    trigger.stem: PlantedBug(UNKNOWN, inputs=0)
    for trigger in sorted((TARGETS / "tern" / "triggers").iterdir())
}

_ALL_OF_OSPREY = NotingSubject(
    "real", "osprey/buggy.toml", "leaf-spine:8", 100_000, _OSPREY, prefix="OSPREY"
)
_ALL_OF_GANNET = NotingSubject(
    "real", "gannet/buggy.toml", "leaf-spine:8", 100_000, _GANNET, prefix="GANNET"
)

SUBJECTS: dict[str, Subject] = {
    "kestrel16": NotingSubject(
        "sample", "kestrel/buggy.toml", "fat-tree:16", 200_000, _KESTREL, prefix="KESTREL"
    ),
    "kestrel400": NotingSubject(
        "sample", "kestrel/buggy.toml", "fat-tree:400", 200_000, _KESTREL, prefix="KESTREL"
    ),
    "heron": Heron("sample", "heron/heron.toml", "fat-tree:16", 60_000, _HERON),
    "osprey": _ALL_OF_OSPREY,
    "osprey-rare": replace(
        _ALL_OF_OSPREY,
        found_without=("late-watch", "inherited-key", "early-repair"),
        weights=("host-move=30", "controller-crash=0.5"),
    ),
    "osprey-frames": replace(_ALL_OF_OSPREY, found_without=("inherited-key", "early-repair")),
    "gannet": _ALL_OF_GANNET,
    "gannet-rare": replace(
        _ALL_OF_GANNET,
        found_without=("unsent-delete", "watch-gap", "listed-then-gone"),
        weights=("switch-down=12", "channel-down=8", "link-down=4", "host-move=2", "drop=12"),
    ),
    "gannet-crash": replace(
        _ALL_OF_GANNET,
        found_without=("unsent-delete", "watch-gap"),
        replayed_without=("watch-gap",),  # with it, a reconnection reads no node that could be gone
        weights=("switch-down=12", "channel-reset=3", "drop=12"),
    ),
    "plover": SilentSubject(
        "real", "plover/target.toml", "leaf-spine:8", 60_000, _PLOVER, prefix="PLOVER"
    ),
    "petrel": SilentSubject(
        "real", "p4runtime/target.toml", "leaf-spine:8", 30_000, _PETREL, prefix="PETREL"
    ),
    "fulmar": SilentSubject(
        "real", "gnmi/target.toml", "leaf-spine:8", 15_000, _FULMAR, prefix="FULMAR"
    ),
    "tern": SilentSubject(
        "real", "tern/target.toml", "leaf-spine:8", 100_000, _TERN, prefix="TERN"
    ),
    "faucet": Subject("real", "faucet/three-replicas.toml", "leaf-spine:6", 300_000),
    "frr": Subject("real", "frr/unguarded.toml", "leaf-spine:4", 20_000),
    "ovn": Subject("real", "ovn/target.toml", "none", 60_000),
    "ovsdb": Subject("real", "ovn/database.toml", "none", 20_000),
}
