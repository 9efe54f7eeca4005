"""The record that says how to run a controller: the contents of its target file, and a copy of the
files that this names. target_file.py reads one.
"""

import re
from collections.abc import Iterable, Sequence
from typing import Annotated

from msgspec import UNSET, Struct, UnsetType, field
from msgspec.structs import force_setattr, replace

from winnow.builds.records import Bundle as Bundle
from winnow.builds.records import TargetFile as TargetFile
from winnow.trace.flaws import limited
from winnow.trace.old_speed import note_speed, stretched
from winnow.trace.seeds import RUNTIMES_SEEDS, VariableName
from winnow.trace.targets.declarations import DeclaredInput, DeclaredInvariant
from winnow.trace.targets.placeholders import placeholders_in
from winnow.trace.targets.processes import ChannelSpec, Command, OpenFlowSpec, ProcessSpec
from winnow.trace.targets.reach import PLAIN_TRAFFIC, ReachRule

# In the order in which they are reported, when several are violated at once.
INVARIANTS = ("crash", "exception", "one-master", "loop", "isolation", "blackhole")
NEVER = "never"  # the invariant that a line breaks if it matches a pattern under that key
# These are watched all the time, and one sighting is a violation, whatever faults are in force.
AT_ONCE = ("crash", "exception", NEVER)

# In a replay on another build that an earlier version saved, this folder under {here} holds the
# files of the recorded build. Now they are in `Target.recorded`.
RECORDED_FILES = ".recorded"

# Each earlier build costs a folder in every run, and a hostile trace could nest thousands.
MAX_EARLIER_BUILDS = 16
# A file that a command or a script runs, by itself or through an interpreter. It is in the working
# folder, in {here}, in {state_dir}, or in a folder that a script has found out.
_PROGRAM = re.compile(
    r"(?:^|[;&|!`]|\$\(|(?<!\\)\n|\b(?:run|call|check_output|Popen|system)\(\[?|(?<![\w.-])"
    r"(?:(?:ba|da|z)?sh|python[\d.]*|perl|ruby|node|lua|java|exec|env|if|then|else|do|while|until)"
    r"\}?(?: -\w+){0,4} )[ \t\"']{0,16}"
    r"(?:(\.|\{here\})|(\{state_dir\})|\$\{?\w+\}?|\$\(dirname [^()]{1,20}\))\"?/"
    r"((?:\w[\w.-]*/)*\w[\w.-]*)"
)
_NAME = re.compile(r"[\w.-]+")
_IMPORT = re.compile(r"\b(?:from|import) +(?:\w*\.){0,8}(\w+)")
_LARGEST_SCRIPT_BYTES = 1 << 18

# A drop waits for its message until the settle ends. Many drops at once would lose every retry too,
# and few controllers could mend that damage within their grace.
DROPS_PER_BURST = 2

# Longer than anyone waits, and so short that no sum or multiple of such times is infinite.
_LONGEST_S = 1e100

TimeLimit = Annotated[
    float, limited("is no time limit (give seconds, above 0)", gt=0, le=_LONGEST_S)
]
Seconds = Annotated[float, limited("is no duration (give seconds, 0 or more)", ge=0, le=_LONGEST_S)]
Count = Annotated[int, limited("is no count (choose 0 or more)", ge=0)]


# The [peers] table describes the connections to {peer_port}, as it would those to any other port.
Peers = ChannelSpec


class StatePattern(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    name: str
    pattern: str
    process: str = ""  # the process whose output is searched; by default, every process
    # If set, the replica that logged this state last holds a role of that name, such as "leader". A
    # replayed fault then hits whoever holds the role now; that gain alone was not measured. It is
    # off because most states are no roles. Turn it on for the line that says who leads a store,
    # unless each controller calls only its own member. See journal/replaying-beside-a-store.md.
    is_role: bool = field(default=False, name="role")
    # Whether the first timer to fire wins that role, as in Raft. Only then can a replay decide it.
    is_timed: bool = field(default=True, name="timed")


class Check(Struct, frozen=True, forbid_unknown_fields=True):
    # Built-in names, or "file.py:function" for an invariant of the user's own.
    invariants: tuple[str, ...] = INVARIANTS
    grace_s: TimeLimit = field(default=2.0, name="grace")
    startup_s: TimeLimit = field(default=30.0, name="startup")
    # How long the controller may sit idle in the middle of its work. If None, Winnow measures it.
    quiet_s: Seconds | None = field(default=None, name="quiet")
    # For how long after the switches connect the controller's timers go on setting the network up.
    warmup_s: Seconds = field(default=0.0, name="warmup")
    traffic: tuple[str, ...] = (PLAIN_TRAFFIC,)  # the kinds of frame that the invariants follow
    reach: tuple[ReachRule, ...] = ()
    # A command that prints who has a vote, for a cluster whose members can leave and join.
    # While unset it is no part of a build's digest, so that older builds keep their digests.
    members: tuple[str, ...] | UnsetType = UNSET
    declared: tuple[DeclaredInvariant, ...] = ()  # the file's [[invariant]] tables
    # Patterns that no line of the output or the logs may match. Unset for the same reason.
    never: tuple[str, ...] | UnsetType = UNSET
    crash_name: str | UnsetType = UNSET  # a pattern for the line that names a crash. Likewise

    @property
    def names(self) -> tuple[str, ...]:
        """Every invariant that a violation may name."""
        declared = (each.name for each in self.declared)
        return (*self.invariants, *([NEVER] if self.never else []), *declared)


class Switches(Struct, frozen=True, forbid_unknown_fields=True):
    tables: Annotated[int, limited("is not between 1 and 254", ge=1, le=254)] = 32
    table_size: Annotated[int, limited("is not between 1 and 2^32 - 1", ge=1, lt=2**32)] = 4096


class Fingerprints(Struct, frozen=True):
    """The target file's `[fingerprints]` table, which says which messages are periodic.

    A replay does not wait for periodic messages, such as heartbeats. Winnow learns which those are
    from the recording, and this table corrects it. See docs/replay.md.
    """

    periodic: tuple[str, ...] = ()
    not_periodic: tuple[str, ...] = ()


class Settings(Struct, frozen=True):
    """The settings that are the same in a target file and in the Target record that is loaded from
    it. docs/reference.md explains each.
    """

    name: str = ""
    command: tuple[str, ...] = ()  # may be empty if there are processes; layout.py joins the two
    replicas: Annotated[int, limited("is not between 1 and 64", ge=1, le=64)] = 1
    prepare: tuple[str, ...] = ()
    env: dict[str, str] = {}
    peers: Peers = Peers()
    check: Check = Check()
    switches: Switches = Switches()
    install: tuple[str, ...] = ()  # a command that fills {installed}, once on each machine
    logs: tuple[str, ...] = ()  # files whose lines count as the controller's output
    # Only an old file has another speed than 1. Its durations are converted as it is read.
    speed: Annotated[float, limited("is not between 1 and 100", ge=1, le=100)] = 1.0
    machines: dict[str, int] = {}  # how many machines there are of each kind other than replicas
    lists: dict[str, str] = {}  # placeholders that repeat a text for each replica, with commas
    openflow: OpenFlowSpec = OpenFlowSpec()
    seeds: tuple[VariableName, ...] = ()  # environment variables that seed its own randomness


class Handling(Struct, frozen=True):
    """How a build's own target file starts it and gives it its inputs. See fixes/handling.py."""

    inputs: tuple[DeclaredInput, ...]
    processes: tuple[ProcessSpec, ...]
    logs: tuple[str, ...]
    # Commands of recorded `run` inputs, each with the one that has replaced it, if that is known.
    commands: tuple[tuple[tuple[str, ...], tuple[str, ...]], ...]


class Target(Settings, frozen=True):
    """All that is needed to run a controller and to judge it. Every trace carries one."""

    states: tuple[StatePattern, ...] = ()
    fingerprints: Fingerprints = Fingerprints()
    files: tuple[TargetFile, ...] = ()
    inputs: tuple[DeclaredInput, ...] = ()
    bundle: Bundle | None = None  # unpacked as {bundle}, once on each machine
    processes: tuple[ProcessSpec, ...] = ()
    label: str = ""  # a name for this build, from `--build` or else the git commit
    # The path of the repository that it was read from, which is hidden from the controller.
    working_tree: bytes | UnsetType = UNSET
    # The keys of the file's [fuzz] table.
    fuzz_weights: dict[str, float] = {}
    fuzz_drops_per_burst: Count = DROPS_PER_BURST
    # Whether a one-way partition, or one between one pair, may still be in force at a settle.
    fuzz_lasting_partial_partitions: bool = False
    fuzz_finds_silent_hosts: bool = False  # the controller finds a host whose ARP it has missed
    fuzz_commands: tuple[Command, ...] = ()  # for the fuzzer's `run` inputs
    # Only in a replay that an earlier version saved: the bundle of its invariants' commands.
    recorded_bundle: Bundle | None = None
    # When a trace is replayed on another build: the build whose own invariants judge this one.
    recorded: "Target | None" = None
    # In such a replay the fields above have the recorded handling. This is set if its own differs.
    own_handling: Handling | UnsetType = UNSET

    @property
    def handled_as_its_own(self) -> "Target":
        if not (own := self.own_handling):
            return self
        return replace(self, inputs=own.inputs, processes=own.processes, logs=own.logs)

    @property
    def earlier_builds(self) -> list["Target"]:
        """The builds from which it has invariants, the latest first. There are several if a replay
        on another build was saved, and is now replayed on a third.
        """
        builds = [self]
        while earlier := builds[-1].recorded:
            builds.append(earlier)
        return builds[1:]

    def author_of(self, invariant: str) -> "Target":
        """The build that first declared an invariant, and whose files and variables it needs."""
        for each in reversed(self.earlier_builds):
            if invariant in (*each.check.invariants, *(it.name for it in each.check.declared)):
                return each
        return self

    @property
    def author_of_members(self) -> "Target":
        return [self, *self.earlier_builds][-1]

    def _texts_behind(self, commands: Iterable[Sequence[str]]) -> list[str]:
        """Some commands, the carried scripts that they name, those that these name, and so on."""
        texts = [" ".join(command) for command in commands if command]
        unread: dict[str, list[bytes]] = {}
        for file in self.files if texts else ():
            if len(file.content) <= _LARGEST_SCRIPT_BYTES and b"\0" not in file.content:
                unread.setdefault(file.path.rpartition("/")[2], []).append(file.content)
        for text in texts:
            for name in _names_in(text):
                texts += (each.decode(errors="replace") for each in unread.pop(name, ()))
        return texts

    @property
    def _judges_texts(self) -> list[str]:
        functions = [name for name in self.check.invariants if name not in INVARIANTS]
        commands = (each.command for each in self.check.declared)
        return self._texts_behind((functions, self.check.members or (), *commands))

    @property
    def _prepare_commands(self) -> list[Command]:
        return [*filter(None, (self.prepare, *(each.prepare for each in self.processes)))]

    @property
    def prepared_for_judges(self) -> set[str]:
        """The carried files that both `prepare` and an invariant name, so that the one may edit
        what the other reads.
        """
        texts = self._texts_behind(self._prepare_commands)
        names = {name for text in texts for name in _names_in(text)}
        names &= self.judges_words if names and self._judges_texts else set()
        return {file.path for file in self.files if file.path.rpartition("/")[2] in names}

    @property
    def judges_words(self) -> set[str]:
        """The words by which this build's own invariants may name a file."""
        envs = (self.env, *(each.env for each in self.processes))
        texts = (*self._judges_texts, *(value for env in envs for value in env.values()))
        return {name for text in texts for name in _names_in(text)}

    @property
    def built_judges(self) -> set[tuple[str, str]]:
        """The programs that judge this build and that its `prepare` may make, each as the name of
        a folder's placeholder and a path in that folder.
        """
        if not self._prepare_commands:
            return set()
        carried = {file.path for file in self.files}
        programs = set()
        for text in self._judges_texts:
            for in_here, in_state_dir, path in _PROGRAM.findall(text):
                if not in_state_dir and path not in carried:
                    programs.add(("here", path))
                if in_state_dir or not (in_here or path in carried):
                    programs.add(("state_dir", path))
        return programs

    def judges_with(self, placeholder: str) -> bool:
        """Whether a command that judges this build may be led to the folder of a placeholder."""
        words = [word for each in self.check.declared for word in each.command]
        words += self.check.members or ()
        if self.built_judges or self.prepared_for_judges:
            words += (word for command in self._prepare_commands for word in command)
        envs = (self.env, *(each.env for each in self.processes))
        texts = (*words, *(value for env in envs for value in env.values()))
        return bool(words) and any(placeholder in placeholders_in(text) for text in texts)

    @property
    def bundles(self) -> list[Bundle]:
        """The bundles that must be unpacked for a run."""
        earlier = self.earlier_builds
        named = [self.bundle, *(each.recorded_bundle for each in (self, *earlier))]
        named += (each.bundle for each in earlier if each.judges_with("bundle"))
        return [*dict.fromkeys(filter(None, named))]

    @property
    def roles(self) -> list[str]:
        return [state.name for state in self.states if state.is_role]

    @property
    def drawn_seeds(self) -> list[str]:
        """The environment variables, such as PYTHONHASHSEED, to which Winnow gives a random value
        in each run. One that the target sets in its `env` keeps that value.
        """
        return [name for name in (*RUNTIMES_SEEDS, *self.seeds) if name not in self.env]

    def __post_init__(self) -> None:
        if self.speed > 1:
            note_speed(f'"{self.name}"', self.speed)
            force_setattr(self, "check", stretched(self.check, self.speed))
        force_setattr(self, "speed", 1.0)


def _names_in(text: str) -> set[str]:
    """The words of a script that may be the names of files."""
    return {*_NAME.findall(text), *(f"{module}.py" for module in _IMPORT.findall(text))}
