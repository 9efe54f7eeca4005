"""Puts a failing run beside one that passes, and finds where they part.

    step 3: link 2-16 goes down
      fails                              passes
      log: lost the carrier on 2-16      log: lost the carrier on 2-16
      log: link 2-16 is now up           update link/2-16:down            <- missing
                                         log: link 2-16 is now down       <- missing

No two runs of a real controller are alike, so a plain diff is all noise. Two things cut it down:

1. The runs are compared step by step, as *counts* of like events. The order of FLOW_MODs within one
   reaction is chance, and so is the number of the replica that sent them.
2. A result has several failing runs. An event is extra only if all of them have it, and missing
   only if none has. What varies among them cannot be what makes them fail.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec import Struct

from winnow.report.why.happenings import Happening, ToldRun
from winnow.report.why.rows import Mark, Row, RowMaker, Said, shortened, who_of, with_gaps
from winnow.report.why.suspects import Suspects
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


class _Class(NamedTuple):
    """Like events, after one step."""

    step: int
    switch: int | None
    form: str


class _Parting(NamedTuple):
    """The events of a difference. One side may have none."""

    mark: Mark
    step: int
    failing: list[Happening]
    passing_step: int
    passing: list[Happening]


_Classes = Mapping[_Class, list[Happening]]
_Steps = Mapping[int, list[Happening]]  # each begins with its input


class Comparer:
    def __init__(
        self, failing: Sequence[ToldRun], suspects: Suspects, steps: Mapping[int, int]
    ) -> None:
        """The first run is the one that is shown. `steps` has each input's step, by its number."""
        self._shown = failing[0]
        self._suspects = suspects
        self._steps = steps
        self._failing = [self._classes_of(run) for run in failing]

    def beside(self, passing: ToldRun) -> Comparison | None:
        """None if no step can be compared, as when the run only goes without the last one."""
        own, theirs = self._by_step(self._shown), self._by_step(passing)
        without = sorted(own.keys() - theirs.keys())
        # Up to an input that is left out the runs are the same, and what that input itself sets off
        # is no news. What counts is how the controller then takes the inputs that both runs have.
        compared = {step for step in own.keys() & theirs.keys() if step > min(without, default=0)}
        if not compared:
            return None
        classes = self._classes_of(passing)
        partings = [*self._partings(classes, compared)]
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
        )

    def _idle_steps(self, run: ToldRun) -> set[int]:
        inputs = (each for each in run.trace.records if type(each) is Input and not each.changed)
        return {self._steps[each.number] for each in inputs if each.number in self._steps}

    def _moved_steps(self, passing: ToldRun) -> dict[int, str]:
        """A replay sends a host elsewhere if it is at its port already, and may miss the master."""
        own = {each.number: each for each in self._shown.trace.records if type(each) is Input}
        return {
            self._steps[each.number]: describe_input(each)
            for each in passing.trace.records
            if type(each) is Input
            and each.number in self._steps
            and (each.changed or each.line != own[each.number].line)
            and _aim_of(each) != _aim_of(own[each.number])
        }

    def _partings(self, passing: _Classes, compared: set[int]) -> Iterator[_Parting]:
        shown = self._failing[0]
        extra: list[_Class] = []
        missing: list[_Class] = []
        for like in [each for each in {**shown, **passing} if each.step in compared]:
            ours, theirs = shown.get(like, []), passing.get(like, [])
            variants = {_contents(run.get(like, [])) for run in self._failing}
            if not theirs and frozenset() not in variants:
                extra.append(like)
            elif variants == {frozenset()}:
                missing.append(like)
            elif theirs and (parting := self._other_values(like.step, theirs, ours, variants)):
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
        """What is missing after a step may be what every failing run has in excess before it."""
        before = like._replace(step=like.step - 1)
        usual = len(passing.get(before, []))
        if not usual or any(len(run.get(before, [])) <= usual for run in self._failing):
            return None
        early = self._failing[0][before][usual:]
        if not _contents(early) & _contents(passing[like]):
            return None
        return _Parting("reordered", before.step, early, like.step, passing[like])

    def _other_values(
        self,
        step: int,
        theirs: list[Happening],
        ours: list[Happening],
        variants: set[frozenset[tuple[str, str]]],
    ) -> _Parting | None:
        """Both runs have events of this class. Perhaps they carry other values, or one is lost."""
        ours_lost, theirs_lost = (
            [each for each in side if each.ending == "lost"] for side in (ours, theirs)
        )
        if ours_lost and not theirs_lost:
            like_it = [each for each in theirs if each.text == ours_lost[0].text] or theirs
            return _Parting("different", step, ours_lost, step, like_it)
        # With one failing run, nothing shows which values are chance, such as a leader's number.
        is_steady = len(variants) == 1 and len(self._failing) > 1
        if not (is_steady and any(map(self._suspects.includes, ours))):
            return None
        only_ours = [each for each in ours if _content(each) not in _contents(theirs)]
        only_theirs = [each for each in theirs if _content(each) not in _contents(ours)]
        if only_ours and only_theirs:
            return _Parting("different", step, only_ours, step, only_theirs)
        mark: Mark = "extra" if only_ours else "missing"
        return (
            _Parting(mark, step, only_ours, step, only_theirs) if only_ours or only_theirs else None
        )

    def _weight_of(self, parting: _Parting) -> int:
        """What names the fault counts most, and then what is logged, changed or out of order."""
        events = parting.failing + parting.passing
        is_telling = events[0].kind in ("log", "state") or parting.mark in (
            "reordered",
            "different",
        )
        is_named = any(map(self._suspects.includes, events))
        # A store says much at every restart, and little of it is about the controller.
        return 0 if events[0].is_a_stores and not is_named else 1 + 2 * is_named + is_telling

    def _in_words(self, parting: _Parting, time_s: float, theirs: _Classes) -> Difference:
        def said(events: list[Happening]) -> Said | None:
            if not events:
                return None
            same_way = (each for each in events if (each.source < 0) == (events[0].source < 0))
            copies = [each for each in same_way if _content(each) == _content(events[0])]
            ending = "" if events[0].ending == "delivered" else f" [{events[0].ending}]"
            more = (
                f" (and {len(events) - len(copies)} like it)" if len(events) > len(copies) else ""
            )
            return Said(who_of(copies), shortened(events[0].text, self._suspects) + ending + more)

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
        """Timed from the step itself, which is the first of `happenings`."""
        rest = [each for each in happenings[1:] if each.kind != "settle"]
        rows = RowMaker(run, self._suspects, self._steps).rows(rest, marks, {})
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
        """Empty for what is not compared."""
        is_a_read = each.type.startswith(("BARRIER", "ECHO", "MULTIPART"))
        # Questions that change nothing come and go with the controller's timers.
        if each.kind in ("input", "settle") or (
            is_a_read and not (each.is_handshake or each.input_number is not None)
        ):
            return ""
        if each.kind in ("log", "state"):
            return form_of(each.text)
        if each.kind == "peer":
            # A long message lists what it carries in any order, and is never twice the same.
            about = " about the fault" if self._suspects.includes(each) else ""
            return f"{each.type}{about}"
        if _is_write(each) and self._suspects.includes(each):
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
    """Which replica has which number is chance, so only its part counts."""
    line = step.line
    return line.switch, line.port, line.replica is not None and line.replica == step.master


def _is_write(each: Happening) -> bool:
    return each.type.startswith(("FLOW_MOD", "GROUP_MOD"))


def _content(each: Happening) -> tuple[str, str]:
    return re.sub(r"generation=\d+", "", each.text), each.ending


def _contents(events: list[Happening]) -> frozenset[tuple[str, str]]:
    return frozenset(map(_content, events))


def _since_step_s(parting: _Parting, own: _Steps, theirs: _Steps) -> float:
    steps, events = (own, parting.failing) if parting.failing else (theirs, parting.passing)
    return (events[0].time_us - steps[parting.step][0].time_us) / 1e6
