"""How to run a controller: what a target file says, with a copy of the files that it names."""

from msgspec import Struct, field
from msgspec.structs import force_setattr

from winnow.trace.old_speed import note_speed, stretched
from winnow.trace.seeds import RUNTIMES_SEEDS
from winnow.trace.targets.declarations import DeclaredInput, DeclaredInvariant
from winnow.trace.targets.processes import ChannelSpec, OpenFlowSpec, ProcessSpec
from winnow.trace.targets.reach import PLAIN_TRAFFIC, ReachRule

# In the order in which they are reported, when several are violated at once.
INVARIANTS = ("crash", "one-master", "loop", "isolation", "blackhole")

# Under {here}, when another build is replayed: the recorded build's files, for its invariants.
RECORDED_FILES = ".recorded"

# A drop stays armed until the settle ends. Many of them would eat every retry, and few controllers
# could mend the damage within their grace.
DROPS_PER_BURST = 2


# The [peers] table describes one port, the one behind {peer_port}.
Peers = ChannelSpec


class StatePattern(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    name: str
    pattern: str
    process: str = ""  # whose lines it is looked for in; by default, those of all
    # The replica that logged it last holds the role of this name, such as leader of a store.
    is_role: bool = field(default=False, name="role")


class Check(Struct, frozen=True, forbid_unknown_fields=True):
    # Built-in names, or "file.py:function" for an invariant of the user's own.
    invariants: tuple[str, ...] = INVARIANTS
    grace_s: float = field(default=2.0, name="grace")
    startup_s: float = field(default=30.0, name="startup")
    # How long the controller may sit idle in the middle of its work. Learned, unless given.
    quiet_s: float | None = field(default=None, name="quiet")
    # How long its own timers go on setting the network up, once the switches have connected.
    warmup_s: float = field(default=0.0, name="warmup")
    traffic: tuple[str, ...] = (PLAIN_TRAFFIC,)  # the kinds of frame that the invariants follow
    reach: tuple[ReachRule, ...] = ()
    declared: tuple[DeclaredInvariant, ...] = ()  # the file's [[invariant]] tables


class Switches(Struct, frozen=True, forbid_unknown_fields=True):
    tables: int = 32
    table_size: int = 4096


class Fingerprints(Struct, frozen=True):
    """Overrides for what replay learns. See docs/replay.md."""

    periodic: tuple[str, ...] = ()
    not_periodic: tuple[str, ...] = ()


class TargetFile(Struct, frozen=True):
    path: str  # relative, and never leading out of the target's folder
    content: bytes
    executable: bool = False


class Bundle(Struct, frozen=True):
    """A build too large to travel in each trace: an archive of a folder, named by its hash."""

    blob_id: str
    size_bytes: int
    unpacked_bytes: int


class Target(Struct, frozen=True):
    name: str
    command: tuple[str, ...]  # may be empty if there are `processes`. layout.py joins the two
    replicas: int = 1
    prepare: tuple[str, ...] = ()
    env: dict[str, str] = {}
    peers: Peers = Peers()
    states: tuple[StatePattern, ...] = ()
    check: Check = Check()
    switches: Switches = Switches()
    fingerprints: Fingerprints = Fingerprints()
    fuzz_weights: dict[str, float] = {}
    files: tuple[TargetFile, ...] = ()
    fuzz_drops_per_burst: int = DROPS_PER_BURST
    # Whether a one-way partition, or one between one pair, may still be in force at a settle.
    fuzz_lasting_partial_partitions: bool = False
    fuzz_finds_silent_hosts: bool = False  # so that it may miss a host's announcement
    fuzz_commands: tuple[tuple[str, ...], ...] = ()  # for the fuzzer's `run` inputs
    inputs: tuple[DeclaredInput, ...] = ()
    install: tuple[str, ...] = ()  # fills {installed}, once for each machine
    logs: tuple[str, ...] = ()  # files whose lines count as the controller's output
    speed: float = 1.0  # only an old file has another, and that is converted at once
    bundle: Bundle | None = None  # unpacked as {bundle}, once for each machine
    processes: tuple[ProcessSpec, ...] = ()
    machines: dict[str, int] = {}  # how many there are of each kind that is no replica
    lists: dict[str, str] = {}  # placeholders: a text for each replica, joined with commas
    openflow: OpenFlowSpec = OpenFlowSpec()
    label: str = ""  # of this build, for people: `--build`, or else the git commit
    seeds: tuple[str, ...] = ()  # environment variables from which it seeds its own randomness

    @property
    def roles(self) -> list[str]:
        return [state.name for state in self.states if state.is_role]

    @property
    def drawn_seeds(self) -> list[str]:
        """The variables that get a new value in each run. The target may fix one in its `env`."""
        return [name for name in (*RUNTIMES_SEEDS, *self.seeds) if name not in self.env]

    def __post_init__(self) -> None:
        if self.speed > 1:
            note_speed(f'"{self.name}"', self.speed)
            force_setattr(self, "check", stretched(self.check, self.speed))
        force_setattr(self, "speed", 1.0)
