"""Options for running a target on this machine. They are not stored in the trace."""

from collections.abc import Callable
from pathlib import Path
from typing import Literal

from msgspec import Struct

from winnow.testbed.failed_inputs import RecordedFailures
from winnow.trace.seeds import Seed
from winnow.trace.violation import Violation


class Options(Struct, frozen=True):
    # Whether the switches share Winnow's process, or have one each.
    switch_processes: Literal["shared", "each"] = "shared"
    # Put before each of the target's commands, such as a sandbox. It takes placeholders.
    wrapper: tuple[str, ...] = ()
    # Added to the controller's environment, over the target's own.
    env: dict[str, str] = {}
    seeds: tuple[Seed, ...] = ()  # the controller's seeds, which `open_run` copies from the header
    follows_real_frames: bool = False  # which `open_run` copies from the header too
    flushes_lines: bool = False  # and this
    sees_children_die: bool = False  # and this
    sees_servers_fail: bool = False  # and this
    parts_temporary_files: bool = False  # and this
    # In a replay on another build, the recorded crash. It then counts in any child process too.
    sought_crash: Violation | None = None
    recorded_crash: Violation | None = None  # a supervised exit that is like it is one too
    # Whether nothing may trace the controller only to read its crashes, so that a debugger can.
    is_debugged: bool = False
    # The machine and the name of one process that is left to a debugger, while the rest are traced.
    untraced: tuple[int, str] | None = None
    # A folder in which each run leaves its logs, state and cores, under its id. See evidence.py.
    evidence: Path | None = None
    # In a replay on the recorded build, when that was recorded. Any newer code is not that build.
    recorded_unix_s: float = 0.0
    # The inputs whose commands may fail. If another does, the run gets no verdict.
    may_fail: RecordedFailures | None = None  # None for all
    # Whether to keep watching until `grace` after the last input even if all looks sound, since a
    # timer may yet break something; how often one does was not measured. It is off because it costs
    # up to `grace`, which a search can spare. Turn it on for any run that reports "no violation".
    # See journal/hunting-false-answers.md.
    watches_out_grace: bool = False
    # Whether to end with that run's probe for a deadlock all the same, since it may cause the bug.
    # Such a crash can then be minimized; that gain was not measured. It is off because a search can
    # spare the wait. A replay turns it on if the recorded crash followed a probe. See
    # journal/bugs/the-probe-before-a-fault-set-off-a-crash-that-no-search-could-find.md.
    probes: bool = False
    # Whether the run is a result's neighbour, with other waits than were recorded. A settle with a
    # `quiet` of its own then counts the time of background work as idle, and `hitless` excuses
    # entries that expire while the controller is kept down.
    is_varied: bool = False
    # Whether to wait idle time out, and not skip it. `RealTimeFlag` in cli/options.py says when.
    real_time: bool = False
    # Whether all clocks slow down while a large start overloads the core (pacing/overload.py).
    # That makes such a replay up to twice as quick on a slow machine. It is off because a timeout
    # may then not fire that would in real time. A search turns it on for the replays that skip
    # time. See journal/what-a-replay-costs-at-400-switches.md.
    slows_when_overloaded: bool = False
    # Whether the run is a verdict by itself, and so is unknown unless it had inputs, each of their
    # commands worked, and each invariant had something to judge. It is off for a night's many runs,
    # which make up for each other. See journal/one-outcome.md.
    stands_alone: bool = False
    # Whether to give the inputs again if the machine may have caused a violation, which otherwise
    # has no verdict. It is off on a farm, whose search settles that. See
    # journal/bugs/a-violation-in-doubt-was-blamed.md.
    settles_doubt: bool = False
    # Whether a run that raises ControllerError leaves its trace even if it saw no violation, for a
    # finding against the build. It is off so that a mistyped target replaces no earlier trace. A
    # worker turns it on. See journal/one-outcome.md.
    keeps_unfinished: bool = False
    # Called as soon as a recording has met a violation, before its trace is completed.
    on_violation: Callable[[], None] | None = None
    # Whether some line orders the timers, or a seed steers the run. The controller is then traced,
    # even in real time.
    orders_timers: bool = False
    # Whether `SkippingClock.opened_files` is to know the files that the run opens. It is off
    # because the controller is then traced, even in real time, and stopped at each file.
    # `open_run` turns it on for recordings, and for replays of those that read a working tree, so
    # that no replay passes on later code. See journal/a-build-is-a-frozen-tree.md.
    notes_opened_files: bool = False
