"""Puts a failing run beside one that passes, and finds where they part.

    step 3: link 2-16 goes down
      fails                              passes
      log: lost the carrier on 2-16      log: lost the carrier on 2-16
      log: link 2-16 is now up           update link/2-16:down            <- missing
                                         log: link 2-16 is now down       <- missing

No two runs of a real controller are alike, so a plain diff is all noise. Two things cut it down:

1. The runs are compared step by step, as *counts* of like events. The order of FLOW_MODs within one
   reaction is chance, and so is the number of the replica that sent them.
2. A minimized trace comes with several failing runs. An event is extra only if all of them have
   it, and missing only if none has. What varies among them cannot be what makes them fail.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec import Struct

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import class_named
from winnow.report.why.happenings import Happening, ToldRun
from winnow.report.why.rows import Mark, Row, RowMaker, Said, shortened, who_of, with_gaps
from winnow.report.why.wording import describe_input, form_of
from winnow.trace.events import Input

_MOST_DIFFERENCES = 6
_MOST_ROWS_IN_A_STEP = 20
_MOST_STEPS = 12


class Difference(Struct, frozen=True):
    mark: Mark
    step: int  # after which it is, or should be, in the failing run
    time_s: float  # since that step
    failing: Said | None
    passing: Said | None
    passing_step: int = 0  # if it is reordered
    other_step: int = 0  # after which the run that lacks it here does have it


class StepPair(Struct, frozen=True):
    step: int
    failing: list[Row]
    passing: list[Row] | None  # None if the passing run goes without this step
    instead: str = ""  # what the passing run did as this step, if it fell on something else


class Comparison(Struct, frozen=True):
    without_steps: list[int]  # empty if it has the same inputs
    has_other_inputs: bool
    masters: tuple[int | None, int | None]  # at first, in the failing run and in the passing one
    differences: list[Difference]  # the earliest first
    pairs: list[StepPair]
    failing_runs: int
    moved_steps: list[int]  # that fell on something else in the passing run
    merit: tuple[int, ...]  # of several comparisons, the one with the greatest is shown first
    idle_steps: list[int] = []  # that do nothing in the passing run alone
    other_starts: list[str] = []  # of hosts, in words
    # If the passing run ended before the failing one had done all that differs: how long after
    # its last step that was.
    ends_early_s: float | None = None


class _Class(NamedTuple):
    """A key by which events of two runs are matched.

    Events count as alike if they follow the same input, are at the same switch, and read the same
    once their values are hidden.
    """

    step: int
    switch: int | None
    form: str


class _Parting(NamedTuple):
    """One difference between a failing and a passing run, with the events of each side.

    One side may have none.
    """

    mark: Mark
    step: int
    failing: list[Happening]
    passing_step: int
    passing: list[Happening]


_Classes = Mapping[_Class, list[Happening]]
_Steps = Mapping[int, list[Happening]]  # each begins with its input


class Comparer:
    def __init__(self, failing: Sequence[ToldRun]) -> None:
        """`failing` has several failing runs of one minimized trace.

        The bug's page shows the first.
        """
        self._shown = failing[0]
        self._steps, self._is_suspect = self._shown.steps, self._shown.is_suspect
        self._failing = [self._classes_of(run) for run in failing]

    def beside(self, passing: ToldRun) -> Comparison | None:
        """Compares the failing runs with one passing run.

        Returns None if there is nothing to learn, because that run only lacks the last input or
        stops too soon.
        """
        own, theirs = self._by_step(self._shown), self._by_step(passing)
        without = sorted(own.keys() - theirs.keys())
        # Up to an input that is left out the runs are the same, and what that input itself sets off
        # is no news. What counts is how the controller then takes the inputs that both runs have.
        compared = {step for step in own.keys() & theirs.keys() if step > min(without, default=0)}
        if not compared:
            return None
        classes = self._classes_of(passing)
        # A run that stopped before a timer was due says nothing of what that timer does.
        # Any step may have set the timer, so the run must have lasted long enough after each.
        last, end_us = max(theirs), 1e6 * passing.trace.summary.seconds
        ends_s = (end_us - theirs[last][0].time_us) / 1e6
        shared = own.keys() & theirs.keys()
        covered_us = end_us + min(own[at][0].time_us - theirs[at][0].time_us for at in shared)
        found = [*self._partings(classes, compared)]
        partings = [each for each in found if each.passing or each.failing[0].time_us <= covered_us]
        late = (self._weight_of(each) for each in found if each not in partings)
        is_cut_short = max(late, default=-1) >= max(map(self._weight_of, partings), default=0)
        if is_cut_short and not partings:
            return None
        partings.sort(key=lambda each: (each.step, _since_step_s(each, own, theirs)))
        weightiest = sorted(partings, key=self._weight_of, reverse=True)[:_MOST_DIFFERENCES]
        chosen = [each for each in partings if each in weightiest]
        marks = {id(event): each.mark for each in chosen for event in each.failing + each.passing}
        # From the step before the first difference, which is what sets the scene for it.
        first = min((min(each.step, each.passing_step) for each in chosen), default=len(own)) - 1
        instead = self._moved_steps(passing)
        pairs = [
            StepPair(
                step,
                self._rows(self._shown, own[step], marks),
                self._rows(passing, theirs[step], marks) if step in theirs else None,
                instead.get(step, ""),
            )
            for step in [each for each in sorted(own) if each >= first][-_MOST_STEPS:]
        ]
        inputs = [each for each in passing.trace.records[passing.start :] if type(each) is Input]
        merit = (
            bool(chosen),
            not is_cut_short,
            not instead,
            # A recovery whose fault was left out does nothing, and leaves nothing to compare.
            all(each.changed for each in inputs),
            # It tells more to see what should have happened than that less happens with less.
            max((self._weight_of(each) for each in chosen if each.passing), default=0),
            max(map(self._weight_of, chosen), default=0),
            min(without, default=len(own) + 1),
        )
        return Comparison(
            without_steps=without,
            has_other_inputs=any(each.number not in self._steps for each in inputs),
            masters=(self._shown.first_master, passing.first_master),
            differences=[
                self._in_words(each, _since_step_s(each, own, theirs), classes) for each in chosen
            ],
            pairs=pairs,
            failing_runs=len(self._failing),
            moved_steps=sorted(instead),
            merit=tuple(map(int, merit)),
            idle_steps=sorted(self._idle_steps(passing) - self._idle_steps(self._shown)),
            other_starts=_other_starts(self._shown, passing),
            ends_early_s=ends_s if is_cut_short else None,
        )

    def _inputs_of(self, run: ToldRun) -> dict[int, Input]:
        inputs = (each for each in run.trace.records if type(each) is Input)
        return {self._steps[each.number]: each for each in inputs if each.number in self._steps}

    def _idle_steps(self, run: ToldRun) -> set[int]:
        return {step for step, each in self._inputs_of(run).items() if not each.changed}

    def _moved_steps(self, passing: ToldRun) -> dict[int, str]:
        """Finds the inputs that acted on something else in the passing run than in the failing one,
        and describes what they did there.

        A host that is already at the port of its move is sent elsewhere, and a fault may miss the
        master.
        """
        own = self._inputs_of(self._shown)
        return {
            step: describe_input(each)
            for step, each in self._inputs_of(passing).items()
            if (each.changed or each.line != own[step].line) and _aim_of(each) != _aim_of(own[step])
        }

    def _partings(self, passing: _Classes, compared: set[int]) -> Iterator[_Parting]:
        shown = self._failing[0]
        extra: list[_Class] = []
        missing: list[_Class] = []
        for like in [each for each in {**shown, **passing} if each.step in compared]:
            ours, theirs = shown.get(like, []), passing.get(like, [])
            variants = {_contents(run.get(like, [])) for run in self._failing}
            # With one failing run, nothing shows which values are chance, such as a leader's
            # number.
            is_steady = len(variants) == 1 and len(self._failing) > 1
            if not theirs and frozenset() not in variants:
                extra.append(like)
            elif variants == {frozenset()}:
                missing.append(like)
            elif theirs and (parting := self._other_values(like.step, theirs, ours, is_steady)):
                yield parting
        for like in extra:
            elsewhere = (each for each in passing if each[1:] == like[1:] and each not in shown)
            twin = next((each for each in elsewhere if abs(each.step - like.step) == 1), None)
            if twin is None:
                yield _Parting("extra", like.step, shown[like], like.step, [])
            else:
                missing = [each for each in missing if each != twin]
                yield _Parting("reordered", like.step, shown[like], twin.step, passing[twin])
        for like in missing:
            yield self._come_early(like, passing) or _Parting(
                "missing", like.step, [], like.step, passing[like]
            )

    def _come_early(self, like: _Class, passing: _Classes) -> _Parting | None:
        """Checks whether events that the failing runs seem to lack after some input have only come
        early, before that input, in every one of them. If so, they are reported as a change of
        order.
        """
        before = like._replace(step=like.step - 1)
        usual = len(passing.get(before, []))
        if not usual or any(len(run.get(before, [])) <= usual for run in self._failing):
            return None
        early = self._failing[0][before][usual:]
        if not _contents(early) & _contents(passing[like]):
            return None
        return _Parting("reordered", before.step, early, like.step, passing[like])

    def _other_values(
        self, step: int, theirs: list[Happening], ours: list[Happening], is_steady: bool
    ) -> _Parting | None:
        """Compares like events of a failing run (`ours`) and a passing one (`theirs`).

        Returns a difference if they carry other values, or if the failing run lost one.
        """
        ours_lost = [each for each in ours if each.ending == "lost"]
        if ours_lost and not any(each.ending == "lost" for each in theirs):
            like_it = [each for each in theirs if each.text == ours_lost[0].text] or theirs
            return _Parting("different", step, ours_lost, step, like_it)
        if not (is_steady and any(map(self._is_suspect, ours))):
            return None
        only_ours = [each for each in ours if _content(each) not in _contents(theirs)]
        only_theirs = [each for each in theirs if _content(each) not in _contents(ours)]
        if not (only_ours or only_theirs):
            return None
        mark: Mark = "missing" if not only_ours else "different" if only_theirs else "extra"
        return _Parting(mark, step, only_ours, step, only_theirs)

    def _weight_of(self, parting: _Parting) -> int:
        """Scores a difference between a failing and a passing run, so that the most telling are
        shown.

        One that names the faulty link, switch or host counts most, and then one that is a log line,
        a changed value or a change of order.
        """
        events = parting.failing + parting.passing
        is_telling = events[0].is_logged or parting.mark in ("reordered", "different")
        is_named = any(map(self._is_suspect, events))
        # A store says much at every restart, and little of it is about the controller.
        return 0 if events[0].is_a_stores and not is_named else 1 + 2 * is_named + is_telling

    def _in_words(self, parting: _Parting, time_s: float, theirs: _Classes) -> Difference:
        def said(events: list[Happening]) -> Said | None:
            if not events:
                return None
            same_way = (each for each in events if (each.source < 0) == (events[0].source < 0))
            copies = [each for each in same_way if _content(each) == _content(events[0])]
            ending = "" if events[0].ending == "delivered" else f" [{events[0].ending}]"
            others = len(events) - len(copies)
            more = f" (and {others} like it)" if others else ""
            text = shortened(events[0].text, self._shown.suspects) + ending + more
            return Said(who_of(copies), text, events[0].code)

        failing, passing = said(parting.failing), said(parting.passing)
        event = (parting.failing or parting.passing)[0]
        ours = self._failing[0]
        has, lacks = (ours, theirs) if parting.failing else (theirs, ours)
        other_steps = _steps_with(event, lacks) - _steps_with(event, has)
        other_step = min(other_steps, key=lambda step: abs(step - parting.step), default=0)
        return Difference(
            parting.mark, parting.step, time_s, failing, passing, parting.passing_step, other_step
        )

    def _rows(self, run: ToldRun, happenings: list[Happening], marks: dict[int, Mark]) -> list[Row]:
        """Makes the table rows in which a bug's page shows the events that followed one input of a
        run.

        Their times count from that input, which is the first of `happenings`.
        """
        rest = [each for each in happenings[1:] if each.kind != "settle"]
        rows = RowMaker(run).rows(rest, marks, {})
        for row in rows:
            row.time_s -= run.time_s(happenings[0].time_us)
        return with_gaps(rows, _MOST_ROWS_IN_A_STEP)

    def _by_step(self, run: ToldRun) -> dict[int, list[Happening]]:
        by_step: dict[int, list[Happening]] = defaultdict(list)
        step = 0
        for each in run.happenings:
            if each.kind == "input" and each.input_number is not None:
                step = self._steps.get(each.input_number, step)
            if step:
                by_step[step].append(each)
        return dict(by_step)

    def _classes_of(self, run: ToldRun) -> _Classes:
        classes: dict[_Class, list[Happening]] = defaultdict(list)
        for step, happenings in self._by_step(run).items():
            for each in happenings:
                if not each.is_periodic and (form := self._form_of(each)):
                    switch = each.switch if form != each.type or not _is_write(each) else None
                    classes[_Class(step, switch, form)].append(each)
        return dict(classes)

    def _form_of(self, each: Happening) -> str:
        """Returns the text by which an event is matched with its like in another run, with details
        that differ by chance left out. Returns "" for an event that is not compared.
        """
        is_a_read = each.type.startswith(
            ("BARRIER", "ECHO", "MULTIPART", "WRITE_REPLY", "READ_", "GNMI_GET", "GNMI_SET_REPLY")
        )
        # Questions that change nothing come and go with the controller's timers.
        is_a_poll = is_a_read and not each.is_handshake and each.input_number is None
        if is_a_poll or each.kind in ("input", "settle"):
            return ""
        if each.is_logged:
            return form_of(each.text)
        if each.kind == "peer":
            # A long message lists what it carries in any order, and is never twice the same.
            about = " about the fault" if self._is_suspect(each) else ""
            return f"{each.type}{about}"
        if _is_write(each) and self._is_suspect(each):
            return each.text.partition(" actions=")[0]
        # Paths are chosen at random, so of other writes only this counts: whether there are any.
        return each.type


def _steps_with(event: Happening, classes: _Classes) -> Counter[int]:
    return Counter(
        like.step
        for like, events in classes.items()
        for each in events
        if (each.switch, each.text) == (event.switch, event.text)
    )


def _other_starts(failing: ToldRun, passing: ToldRun) -> list[str]:
    ours, theirs = (
        {host.name: f"{host.switch}:{host.port}" for host in run.trace.header.topology.hosts}
        for run in (failing, passing)
    )
    return [
        f"{host} starts at port {port}, not at {ours[host]}"
        for host, port in theirs.items()
        if ours.get(host, port) != port
    ]


def _aim_of(step: Input) -> tuple[object, ...]:
    """Returns a key for what an input acted on, by which two runs can be compared.

    Which replica is elected is chance, so only whether it was the master counts, and not its
    number.
    """
    line = step.line
    return line.switch, line.port, line.replica is not None and line.replica == step.master


def _is_write(each: Happening) -> bool:
    return class_named(each.type) is MessageClass.WRITE


def _content(each: Happening) -> tuple[str, str]:
    return re.sub(r"generation=\d+", "", each.text), each.ending


def _contents(events: list[Happening]) -> frozenset[tuple[str, str]]:
    return frozenset(map(_content, events))


def _since_step_s(parting: _Parting, own: _Steps, theirs: _Steps) -> float:
    steps, events = (own, parting.failing) if parting.failing else (theirs, parting.passing)
    return (events[0].time_us - steps[parting.step][0].time_us) / 1e6
