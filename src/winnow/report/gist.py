"""What a result shows of its bug, apart from the inputs that only happened to help.

A race that the fuzzer won by luck is minimized to its cause and to whatever else made the timing
right, which differs in every run. A result is a variant of a plainer one if it does all that the
other does, and the harm is the same. One bug's cause may well contain another's, so the less the
harm tells, the less may differ:

| The harm is the same                                 | The variant may                          |
|------------------------------------------------------|------------------------------------------|
| stack, in a crash                                    | have more inputs, and in any order       |
| three or more steps on the link, switch or host hurt | have more inputs, on other things        |
| shape, but for holds                                 | have more holds                          |
"""

import hashlib
import re
from collections.abc import Iterator, Sequence
from typing import Annotated

from msgspec import Meta, Struct

from winnow.report.shape import effects_of, message_of, shape_of_effects
from winnow.report.stack import stack_of
from winnow.trace.events import Caught, Input, Message, Settle, Trace
from winnow.trace.kinds import FAILURE_OF
from winnow.trace.lines import Action
from winnow.trace.openflow_types import type_of
from winnow.trace.violation import Witness

# Many bugs need a link to fail, or to fail and come back. Few need the same three things of it.
TELLING_STEPS = 3
MOST_STEPS = 64
_LONGEST_WORD = 64

# How long a controller may take to answer an input: a few of its batching delays.
_ANSWER_IN_DELAYS = 3
_LEAST_ANSWER_S = 0.1
_WRITES = ("FLOW_MOD", "GROUP_MOD")
_ALSO_DOES: dict[Action, tuple[str, ...]] = {
    "switch-down": ("link-down", "channel-down master"),
    "switch-up": ("link-up", "channel-up"),
}

_Word = Annotated[str, Meta(max_length=_LONGEST_WORD)]
Step = Annotated[tuple[_Word, ...], Meta(max_length=MOST_STEPS)]  # all that one input does


class Gist(Struct, frozen=True):
    harm: _Word  # a digest
    steps: Annotated[tuple[Step, ...], Meta(max_length=MOST_STEPS)]

    def is_variant_of(self, plainer: "Gist") -> bool:
        """Each is a variant of itself."""
        own = iter(self.steps)
        is_done = (any(map(set(step).issubset, own)) for step in plainer.steps)
        return self.harm == plainer.harm and all(is_done)


def gist_of(result: Trace) -> Gist | None:
    """None if it is too large for a job's record."""
    violation = result.summary.violation
    assert violation is not None
    effects = effects_of(result)
    deeds = [each for each in effects if each.line.do != "hold"]
    if stack := stack_of(result):
        return _gist(stack, [{word for each in deeds for word in _words(each)}])
    witness = violation.witnesses[0]
    harms, is_late = dict(_harms(result, witness, deeds)), _is_late(result, witness, deeds)
    if len(harms) >= TELLING_STEPS:
        steps = [{f"the {harms[each]}"} if each in harms else _words(each) for each in deeds]
        return _gist((*harms.values(), _is_rushed(result, list(harms)), is_late), steps)
    manner = (_ends_where_it_was(result), _is_rushed(result, deeds), is_late)
    return _gist((shape_of_effects(result, deeds), *manner), list(map(_words, effects)))


def _gist(harm: Sequence[object], steps: list[set[str]]) -> Gist | None:
    if max([len(steps), *map(len, steps)]) > MOST_STEPS:
        return None
    digest = hashlib.sha256(ascii(harm).encode()).hexdigest()[:12]
    return Gist(digest, tuple(tuple(sorted(step)) for step in steps))


def _words(record: Input) -> set[str]:
    line = record.line
    if line.selector is not None:
        detail = message_of(line.selector)
    elif line.name is not None:
        detail = line.name
    elif line.command:
        detail = hashlib.sha256(ascii(line.command).encode()).hexdigest()[:8]
    elif line.replica is not None and line.do not in FAILURE_OF:
        detail = "master" if line.replica == record.master else "backup"
    else:
        detail = ""
    return {f"{line.do} {detail}".strip()[:_LONGEST_WORD], *_ALSO_DOES.get(line.do, ())}


def _harms(result: Trace, witness: Witness, deeds: list[Input]) -> Iterator[tuple[Input, str]]:
    """The inputs that befell the thing which is hurt, and what each did to it."""
    switches = set(map(int, re.findall(r"\d+", witness.place)))
    match witness.kind:
        case "dead-link":
            yield from _harms_to_link(switches, deeds)
        case "no-master":
            yield from _harms_to_switch(result, switches.pop(), deeds)
        case _:
            hosts = witness.hosts[1:]
            for each in deeds:
                if each.line.do == "host-move" and each.line.host in hosts:
                    yield each, f"move of host {hosts.index(each.line.host)}"


def _harms_to_link(ends: set[int], deeds: list[Input]) -> Iterator[tuple[Input, str]]:
    """A link fails with either of its switches too."""
    broken: set[int | None] = set()  # its switches, and None for the link itself
    for each in deeds:
        line, was_down = each.line, bool(broken)
        if line.do in ("link-down", "link-up") and {line.a, line.b} == ends:
            broken ^= {None}
        elif line.do in ("switch-down", "switch-up") and line.switch in ends:
            broken ^= {line.switch}
        if bool(broken) != was_down:
            yield each, "failure" if broken else "recovery"


def _harms_to_switch(result: Trace, switch: int, deeds: list[Input]) -> Iterator[tuple[Input, str]]:
    """Its reboot is a break of its channel to the master too."""
    records = result.records
    caught = {each.input_number: records[each.message] for each in records if type(each) is Caught}
    for each in deeds:
        line, message = each.line, caught.get(each.number)
        is_its_own = line.switch == switch and line.replica in (None, each.master)
        if isinstance(message, Message) and switch in (message.source, message.dest):
            yield each, f"loss of {type_of(message.data)}"
        elif is_its_own and line.do != "host-move":
            yield each, "recovery" if line.do in FAILURE_OF else "failure"


def _is_rushed(result: Trace, steps: list[Input]) -> bool:
    """Whether the last of them went in before the network had settled from the one before."""
    times_us = [each.time_us for each in steps[-2:]] or [0]
    settles = (each for each in result.records if isinstance(each, Settle))
    return not any(times_us[0] < each.time_us <= times_us[-1] for each in settles)


def _is_late(result: Trace, witness: Witness, deeds: list[Input]) -> bool:
    """Whether the switch at fault was written to long after the last input, as a timer would."""
    answer_s = max(_LEAST_ANSWER_S, _ANSWER_IN_DELAYS * result.summary.quiet_s)
    answered_us = max((each.time_us for each in deeds), default=0) + 1e6 * answer_s
    return any(
        isinstance(each, Message) and each.dest == hop.switch and type_of(each.data) in _WRITES
        for hop in witness.path[-1:]
        for each in result.records
        if each.time_us > answered_us
    )


def _ends_where_it_was(result: Trace) -> bool:
    """Whether the last move takes a host back."""
    places = [(host.name, host.switch, host.port) for host in result.header.topology.hosts]
    lines = (each.line for each in effects_of(result) if each.line.do == "host-move")
    moves = [(line.host, line.switch, line.port) for line in lines]
    return bool(moves) and moves[-1] in [*places, *moves[:-1]]
