"""The record that says how to run a controller: the contents of its target file, and a copy of the
files that this names. target_file.py reads one.
"""

from collections.abc import Iterable
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType, field
from msgspec.structs import force_setattr, replace

from winnow.builds.records import Bundle as Bundle
from winnow.builds.records import Image, UnfrozenFiles
from winnow.builds.records import TargetFile as TargetFile
from winnow.protocols.interface import Southbound
from winnow.protocols.southbound import PROTOCOLS
from winnow.trace.flaws import limited
from winnow.trace.old_speed import note_speed, stretched
from winnow.trace.seeds import RUNTIMES_SEEDS, VariableName
from winnow.trace.targets.declarations import DeclaredInput, DeclaredInvariant
from winnow.trace.targets.devices import DEVICE_ADDRESSES, GnmiSpec, P4RuntimeSpec
from winnow.trace.targets.placeholders import placeholders_in
from winnow.trace.targets.processes import (
    ChannelSpec,
    Command,
    NodeSpec,
    OpenFlowSpec,
    ProcessSpec,
    RoutersSpec,
)
from winnow.trace.targets.reach import PLAIN_TRAFFIC, ReachRule, is_of_ipv6

# In the order in which they are reported, when several are violated at once.
DEFAULT_INVARIANTS = ("crash", "exception", "one-master", "loop", "isolation", "blackhole")
HITLESS = "hitless"
INTENT = "intent"
INVARIANTS = (*DEFAULT_INVARIANTS, HITLESS, INTENT)
NEVER = "never"  # the invariant that a line breaks if it matches a pattern under that key
# These are watched all the time, and one sighting is a violation, whatever faults are in force.
AT_ONCE = ("crash", "exception", NEVER)

# The replays that an earlier release saved may have a judge within a judge, to this depth.
MAX_NESTED_JUDGES = 16

# Among a target's files, those of the build that it is upgraded from are in this folder.
OLD_BUILDS_FOLDER = ".upgrade-from"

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
    invariants: tuple[str, ...] = DEFAULT_INVARIANTS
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
    # With these a supervised controller exits on purpose, so as to be restarted. Likewise.
    restart_statuses: tuple[Annotated[int, Meta(ge=0, le=255)], ...] | UnsetType = UNSET
    # For how long `hitless` lets two hosts be cut off. Likewise.
    outage_s: TimeLimit | UnsetType = field(default=UNSET, name="outage")
    # A command whose output `replay --keep` saves for each machine at the end. Likewise.
    collect: tuple[str, ...] | UnsetType = UNSET

    @property
    def names(self) -> tuple[str, ...]:
        """Every invariant that a violation may name."""
        declared = (each.name for each in self.declared)
        return (*self.invariants, *([NEVER] if self.never else []), *declared)

    @property
    def functions(self) -> tuple[str, ...]:
        return tuple(name for name in self.invariants if name not in INVARIANTS)

    @property
    def commands(self) -> list[tuple[str, ...]]:
        return [*filter(None, (self.members or (), *(each.command for each in self.declared)))]

    @property
    def runs_code(self) -> bool:
        return bool(self.functions or self.commands)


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
    routers: RoutersSpec | UnsetType = UNSET
    seeds: tuple[VariableName, ...] = ()  # environment variables that seed its own randomness
    project: str = ""  # what its bugs and builds belong to, whatever it is called; see projects.py
    # How many cores each of its runs gets on a farm.
    cores: Annotated[int, limited("is not between 1 and 64", ge=1, le=64)] = 1
    p4runtime: P4RuntimeSpec | UnsetType = UNSET
    gnmi: GnmiSpec | UnsetType = UNSET


JudgeName = Literal["recorded", "own", "named"]
# Commands of recorded `run` inputs, each with the one that has replaced it, if that is known.
ReplacedCommands = tuple[tuple[tuple[str, ...], tuple[str, ...]], ...]


class Judging(Struct, frozen=True):
    """Says which target judges a build in the replay of another build's trace: the trace's, the
    build's own, or one that is named in `Target.judge`. See fixes/judging.py.
    """

    by: JudgeName = "recorded"  # whose invariants
    interface: JudgeName = "recorded"  # whose commands of inputs, patterns, logs and variables
    start: JudgeName = "recorded"  # whose `ready` and `needs` the first input waits for
    is_of_any_project: bool = False  # the trace may be another controller's
    # These two are filled in once the build has been put under that judge.
    commands: ReplacedCommands = ()
    may_not_fit: bool = False  # its inputs may come too soon or miss it, or its log be misread


class Target(Settings, frozen=True):
    """All that is needed to run a controller and to judge it. Every trace carries one."""

    states: tuple[StatePattern, ...] = ()
    fingerprints: Fingerprints = Fingerprints()
    files: tuple[TargetFile, ...] = ()
    inputs: tuple[DeclaredInput, ...] = ()
    bundle: Bundle | None = None  # unpacked as {bundle}, once on each machine
    image: Image | None = None  # from which its own `command` runs
    processes: tuple[ProcessSpec, ...] = ()
    label: str = ""  # a name for this build, from `--build` or else the git commit
    # The keys of the file's [fuzz] table.
    fuzz_weights: dict[str, float] = {}
    fuzz_drops_per_burst: Count = DROPS_PER_BURST
    # Whether a one-way partition, or one between one pair, may still be in force at a settle.
    fuzz_lasting_partial_partitions: bool = False
    fuzz_finds_silent_hosts: bool = False  # the controller finds a host whose ARP it has missed
    fuzz_commands: tuple[Command, ...] = ()  # for the fuzzer's `run` inputs
    judge_files: tuple[str, ...] = ()  # the paths of the files that its [judge] table lists
    # In the replay of another build's trace: the target whose files, variables and `prepare` the
    # code of the invariants gets, unless it gets this one's.
    judge: "Target | None" = field(default=None, name="recorded")
    judging: Judging | UnsetType = UNSET
    unfrozen: UnfrozenFiles | UnsetType = UNSET  # what a failing recording of it has read
    # The build that the replicas begin as, less its files. See upgrades.py, and use `old_build`.
    upgrade_from: "Target | UnsetType" = UNSET

    @property
    def own_files(self) -> tuple[TargetFile, ...]:
        """Its files, less those of the old build."""
        return tuple(it for it in self.files if not it.path.startswith(f"{OLD_BUILDS_FOLDER}/"))

    @property
    def old_build(self) -> "Target | None":
        if not self.upgrade_from:
            return None
        folder = f"{OLD_BUILDS_FOLDER}/"
        its_own = (each for each in self.files if each.path.startswith(folder))
        files = tuple(replace(each, path=each.path.removeprefix(folder)) for each in its_own)
        return replace(self.upgrade_from, files=files)

    @property
    def controls_switches(self) -> bool:
        """Whether Winnow's emulated switches connect to its replicas."""
        return not (self.openflow.own_switches or self.routers)

    @property
    def protocol(self) -> Southbound:
        """What its replicas speak with the switches."""
        return PROTOCOLS["p4runtime" if self.p4runtime else "gnmi" if self.gnmi else "openflow"]

    @property
    def grpc(self) -> P4RuntimeSpec | GnmiSpec | None:
        """The table that has the switches serve gRPC, if there is one. The replicas then call."""
        return self.p4runtime or self.gnmi or None

    @property
    def way_to_switches(self) -> str:
        """The placeholder that a controller needs in order to meet the switches."""
        return DEVICE_ADDRESSES if self.grpc else "openflow_port"

    @property
    def nodes(self) -> dict[str, NodeSpec]:
        """The routers of a lab, by name."""
        return self.routers.nodes if self.routers else {}

    def judges_ipv6(self, topologys_rules: Iterable[ReachRule]) -> bool:
        of_inputs = (rule for each in self.inputs for rule in each.reach)
        named = (each.traffic for each in (*self.check.reach, *of_inputs, *topologys_rules))
        return any(map(is_of_ipv6, (*self.check.traffic, *named)))

    @property
    def filed_under(self) -> str:
        """The name under which a farm keeps its bugs, builds and nights."""
        return self.project or self.name

    @property
    def with_its_judges(self) -> list["Target"]:
        targets = [self]
        while judge := targets[-1].judge:
            targets.append(judge)
        return targets

    @property
    def author(self) -> "Target":
        """The target that the code of its invariants comes from: its judge, or else itself."""
        return self.with_its_judges[-1]

    @property
    def prepare_commands(self) -> list[Command]:
        return [*filter(None, (self.prepare, *(each.prepare for each in self.processes)))]

    def _sources_of(self, placeholder: str) -> list["Target"]:
        """The builds that run, and the judge if it may be led to its {bundle} or {installed}."""
        builds = [*filter(None, (self, self.old_build))]
        if (judge := self.author) is self:
            return builds
        commands = (*judge.check.commands, *([] if judge.judge_files else judge.prepare_commands))
        envs = (each.values() for each in (judge.env, *(each.env for each in judge.processes)))
        texts = (text for each in (*commands, *envs) for text in each)
        is_needed = any(placeholder in placeholders_in(text) for text in texts)
        return [*builds, judge] if is_needed else builds

    @property
    def builds_to_install(self) -> list["Target"]:
        return self._sources_of("installed")

    @property
    def images(self) -> list[Image]:
        parts: list[ProcessSpec | NodeSpec] = [*self.processes, *self.nodes.values()]
        own = filter(None, (self.image, *(each.image for each in parts)))
        return [*own, *(self.upgrade_from.images if self.upgrade_from else ())]

    @property
    def bundles(self) -> list[Bundle]:
        """The bundles that must be unpacked for a run."""
        named = (each.bundle for each in self._sources_of("bundle"))
        return [*dict.fromkeys(filter(None, (*named, *(it.bundle for it in self.images))))]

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
