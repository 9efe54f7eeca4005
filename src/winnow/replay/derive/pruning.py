"""Works out which recorded events a replay can still expect, once some inputs are left out.

A black box does not say what caused an event, so any earlier input of the same *burst* may have. A
burst is the inputs that went in since the network was last left to go quiet. Say that the burst was

    link 1-5 down,  update,  link 2-7 down,  update,  flow-mods,  host moves

and the first input is left out. No kept input came before the first update, so it is not expected,
and the replay does not wait for it. The second update is expected, but it is not sure to come,
since the first input may have caused it too.
"""

from collections.abc import Container, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import SOUTHBOUND
from winnow.replay.derive.reading import switches_named_by
from winnow.replay.history import Burst, Habits, PlayedLine, Wave
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import ReplicaName, Selector

# Which switches get these, and whether any does, depends on the paths that the controller chose.
_ALONG_PATHS = SOUTHBOUND.types_of(MessageClass.WRITE, MessageClass.BARRIER)


class Expected(NamedTuple):
    """A group of recorded events that the replay is likely to see again."""

    wave: Wave
    fingerprint: Selector  # with no more detail than will be the same next time
    is_sure: bool  # no pruned input can have caused it
    sent_in: int  # the indices of two windows
    delivered_in: int


@dataclass
class Window:
    """The stretch of a recording from one input that a replay keeps to the next, with the events to
    expect in it.
    """

    opener: PlayedLine
    is_sure: bool  # no input that did anything has been pruned from the burst before the opener
    has_cause: bool  # a kept input of the burst has done something, the opener included
    # Those that were pruned from just before the opener, and the opener itself.
    merged: list[PlayedLine]
    # Whether no election is under way, so that every replica's role is known.
    is_led: bool
    failed: frozenset[ReplicaName | None]  # the replicas that this burst has cut off so far
    expected: list[Expected] = field(default_factory=list)


def windows_of(burst: Burst, kept: Container[int], habits: Habits) -> list[Window]:
    """Divides a burst (the inputs between two waits for a quiet network) at each input that is
    kept.

    The wait at its end begins a stretch of its own, if it waits for something more or has held
    messages to release.
    """
    holds = {step.number for step in burst if step.line.do == "hold" and step.had_effect}
    holds = {number for number in holds if number in kept}
    is_kept = [step.number is not None and step.number in kept for step in burst]
    is_kept[-1] = bool(holds or burst[-1].line.wait_s or burst[-1].line.after)
    named = _named_by(step for step, stays in zip(burst, is_kept, strict=True) if stays)
    # If only pruned inputs brought a switch up, its handshake will not happen again.
    unnamed = _named_by(step for step in burst if step.line.do == "switch-up") - named
    window_of_step = [sum(is_kept[: index + 1]) - 1 for index in range(len(burst))]

    windows: list[Window] = []
    merged: list[PlayedLine] = []
    is_sure, has_cause = True, False
    failed: frozenset[ReplicaName | None] = frozenset()
    for index, step in enumerate(burst):
        merged.append(step)
        if KINDS[step.line.do].cuts_off:
            failed |= {step.line.replica}
        following = burst[min(index + 1, len(burst) - 1)]
        is_led = not habits.has_leader or (
            step.master not in {None, *failed} and following.master == step.master
        )
        does_work = step.number is not None and step.had_effect
        if is_kept[index]:
            has_cause |= does_work and step.line.do not in ("drop", "hold")
            windows.append(Window(step, is_sure, has_cause, merged, is_led, failed))
            merged = []
        else:
            is_sure &= not does_work
        if not has_cause:
            continue
        window = windows[-1]
        window.is_led &= is_led
        for wave in step.waves:
            if wave.fingerprint.switch in unnamed:
                continue
            # The delay that a pruned hold caused goes with it.
            is_delayed = wave.held_by is None or wave.held_by in holds
            delivered_in = window_of_step[wave.delivered_after if is_delayed else index]
            fingerprint = wave.fingerprint
            if fingerprint.switch not in named:
                fingerprint = replace(fingerprint, switch=None)
            if fingerprint.type in _ALONG_PATHS:
                fingerprint = replace(fingerprint, subtype=None)
            if not is_delayed:
                wave = replace(wave, delivered_us=wave.sent_us)
            expected = Expected(wave, fingerprint, is_sure, len(windows) - 1, delivered_in)
            window.expected.append(expected)
    for window in windows:
        window.expected = [
            each._replace(fingerprint=by_role(each.fingerprint, window, habits))
            for each in window.expected
        ]
    return windows


def _named_by(steps: Iterable[PlayedLine]) -> set[int]:
    return set().union(*(switches_named_by(step.line) for step in steps))


def at_any_switch(fingerprint: Selector) -> Selector:
    """Widens the description of a flow-mod or a like write so that it matches at any switch, since
    the controller may choose another path in the next run.
    """
    return replace(fingerprint, switch=None) if fingerprint.type in _ALONG_PATHS else fingerprint


def by_role(fingerprint: Selector, window: Window, habits: Habits) -> Selector:
    """Removes from an event's description the numbers of replicas that may differ in a replay.

    Which backup answers the master first is chance, and so is who speaks up during an election.
    """
    if not habits.has_leader:
        return fingerprint
    ends = {name: getattr(fingerprint, name) for name in ("replica", "sender", "receiver")}
    if not window.is_led:
        known = window.failed
    elif window.opener.master in (ends["sender"], ends["receiver"]):
        known = frozenset((window.opener.master,))
    else:
        return fingerprint
    loose = replace(fingerprint, **{name: None for name in ends if ends[name] not in known})
    # An empty selector would name OpenFlow messages too, and this one names only those of peers.
    return replace(loose, contains="") if loose == Selector() else loose
