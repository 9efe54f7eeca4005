"""The lines of a scenario: inputs, and the settles between them."""

from typing import Literal, get_args

from msgspec import Struct

Action = Literal[
    "link-down",
    "link-up",
    "switch-down",
    "switch-up",
    "controller-crash",
    "controller-start",
    "controller-pause",
    "controller-resume",
    "partition",
    "heal",
    "channel-down",
    "channel-up",
    "drop",
    "hold",
    "release",
    "host-move",
    "host-send",
    "run",
    "settle",
]
ACTIONS: tuple[Action, ...] = get_args(Action)

Direction = Literal["to-switch", "to-controller"]

# A number, "master", "backup", or a name that an earlier line gave with "as".
ReplicaName = int | str

RECOVERY_OF: dict[Action, Action] = {
    "link-down": "link-up",
    "switch-down": "switch-up",
    "controller-crash": "controller-start",
    "controller-pause": "controller-resume",
    "partition": "heal",
    "channel-down": "channel-up",
    "hold": "release",
}

# What the fuzzer can be given a weight for. A recovery comes with its failure.
FAULT_KINDS: tuple[Action, ...] = (*RECOVERY_OF, "drop", "host-move", "host-send", "run")
FAILURE_OF = {recovery: failure for failure, recovery in RECOVERY_OF.items()}


class Selector(Struct, frozen=True, omit_defaults=True):
    """Names messages, or a state change. A field that is None matches anything."""

    switch: int | None = None
    direction: Direction | None = None
    type: str | None = None
    replica: ReplicaName | None = None
    sender: ReplicaName | None = None  # "from" in a file
    receiver: ReplicaName | None = None  # "to" in a file
    contains: str | None = None
    state: str | None = None


class Line(Struct, frozen=True, omit_defaults=True):
    do: Action
    a: int | None = None
    b: int | None = None
    switch: int | None = None
    port: int | None = None
    replica: ReplicaName | None = None
    host: str | None = None
    to: str | None = None
    command: tuple[str, ...] = ()
    selector: Selector | None = None  # of a drop, a hold or a release
    alias: str | None = None  # "as" in a file
    id: str | None = None
    wait_s: float = 0.0
    after: Selector | None = None
    within_s: float | None = None  # how long to wait for `after`, if not the whole grace


SETTLE = Line("settle")
