"""Options for running a target on this machine. They are not stored in the trace."""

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
    seeds: tuple[Seed, ...] = ()  # the controller's seeds, which `open_run` copies from the header
    # The inputs, by number, whose commands may fail. If another does, the run gets no verdict.
    may_fail: frozenset[int] | None = None  # None for all
    # Whether a partition of one channel or process excuses a restarted process that is not ready.
    may_stay_unready: bool = True
    # Whether to keep watching until `grace` after the last input even if all looks sound, since a
    # timer may yet break something; how often one does was not measured. It is off because it costs
    # up to `grace`, which a search can spare. Turn it on for any run that reports "no violation".
    # See journal/hunting-false-answers.md.
    watches_out_grace: bool = False
    # Whether to end with that run's probe for a deadlock all the same, since it may cause the bug.
    # Such a crash can then be minimized; that gain was not measured. It is off because a search can
    # spare the wait. A replay turns it on if the recorded crash followed a probe. See
    # journal/bug-the-probe-before-a-fault-set-off-a-crash-that-no-search-could-find.md.
    probes: bool = False
    # Whether to wait idle time out, and not skip it. `RealTimeFlag` in cli/options.py says when.
    real_time: bool = False
    # Whether some line orders the timers. The controller is then traced, even in real time.
    orders_timers: bool = False
