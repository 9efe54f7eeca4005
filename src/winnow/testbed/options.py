"""How to run a target on this machine. None of it is part of a trace."""

from typing import Literal

from msgspec import Struct

from winnow.trace.seeds import Seed


class Options(Struct, frozen=True):
    # Whether the switches share Winnow's process, or have one each.
    switch_processes: Literal["shared", "each"] = "shared"
    # Put before each of the target's commands, such as a sandbox. It takes placeholders.
    wrapper: tuple[str, ...] = ()
    # Added to the controller's environment, over the target's own.
    env: dict[str, str] = {}
    seeds: tuple[Seed, ...] = ()  # a run takes them from its header
    # The inputs, by number, whose commands may fail. If another does, the run gets no verdict.
    may_fail: frozenset[int] | None = None  # None for all
    # Whether a run that looks sound is watched until `grace` after its last input, since a timer
    # may yet break something. Whoever says "no violation" needs it. A search's misses do without.
    watches_out_grace: bool = False
    # Whether to wait idle time out, and not skip it.
    real_time: bool = False
