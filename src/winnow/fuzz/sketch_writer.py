"""Writes sketches: fresh ones, and variations of those that reached a rare situation.

Suppose that a replica has only twice been seen to send "abort", each time after a switch rebooted
while a barrier was held. That situation is rare, so its sketch is soon taken up again and varied:
the abort is held, or the master is killed just as it is sent, or a step changes its place. Whatever
is new in that run becomes the next rare situation. Step by step this reaches races that no fresh
sketch would hit by chance.
"""

import math
import random
from collections.abc import Callable
from itertools import islice

from msgspec.structs import replace

from winnow.fuzz.drawing import TRAP_KINDS
from winnow.fuzz.knowledge import ALL_INPUTS, Knowledge, Reached
from winnow.fuzz.signs import Sign, is_message
from winnow.fuzz.situations import JOINT, trapped
from winnow.fuzz.sketch import MOST_STEPS, MOST_TRAPS, Role, Sketch, SketchStep, SketchTrap
from winnow.fuzz.terrain import SPOTS
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS, RECOVERY_OF
from winnow.trace.scenarios.lines import Action

# Each run draws one. Variations find a deep race several times sooner, and fresh sketches a bug
# that gives no sign of itself until it strikes. Nobody knows beforehand which a controller has.
_FRESH_SHARES = (0.35, 0.6, 0.85)
_BEHAVIOUR_SHARE = 0.6
_TRIMMED_SHARE = 0.15
_REPEAT_SHARES = (0.05, 0.1, 0.3)  # of the fresh sketches; each run draws one
_CONTESTANTS = 8  # the rarest of so many is taken up
# Faults hide each other: an election rewrites the routes that a lost message had left wrong. So
# most sketches have only one or two kinds.
_KINDS_IN_SKETCH = (1, 1, 2, 2, 2, 3, 3, 8)
_SAME_KINDS_SHARE = 0.8  # and so do several sketches in a row, so that what they leave builds up
_STEPS_IN_SKETCH = (2, 2, 3, 3, 4, 4, 5, 6, 8)
_SPOT_WEIGHTS = (8, 3, 3, 2, 2, 2)
_TRAPS_IN_STEP = (0, 0.2, 0.5, 1.0)  # on average, with the default weights
_USUAL_TRAP_WEIGHT = sum(KINDS[kind].weight or 0 for kind in TRAP_KINDS)
_CANDIDATES = 3  # for each step
_RECOVERY_SHARE = 0.3
_OLD_SHARE = 0.25  # of the other steps, so many mend something that broke before the sketch began
_REORDERED_SHARE = 0.12
_SETTLE_SHARE = 0.2
_LEAST_AWAITED_SHARE = 0.3  # of an input's kind, so many are followed by a sign worth waiting for
_SLOW_S = 0.1  # a sign that takes this long is awaited half as often as one that comes at once
_MOST_FAVOUR = 1.4  # what pays is chosen at most so much more often than its weight says

Steps = list[SketchStep]


class SketchWriter:
    def __init__(
        self,
        chance: random.Random,
        weights: dict[Action, float],
        knowledge: Knowledge,
        grace_s: float,
        uses_feedback: bool,
    ) -> None:
        """`knowledge` goes on growing while the writer reads it."""
        self._chance = chance
        self._weights = weights
        self._knowledge = knowledge
        self._grace_s = grace_s
        self._uses_feedback = uses_feedback
        self._fresh_share = chance.choice(_FRESH_SHARES)
        self._repeat_share = chance.choice(_REPEAT_SHARES)
        self._kinds: list[Action] = []
        self._names: list[str] = []  # of the situations, as a list to draw from
        self._by_behaviour: dict[str, list[str]] = {}  # those in which the controller did a thing
        self._begin_sketch()

    def write(self) -> tuple[Sketch, str | None]:
        """A sketch, and the situation from which it starts if it is a variation."""
        self._begin_sketch()
        is_fresh = not self._uses_feedback or self._chance.random() < self._fresh_share
        situation = None if is_fresh else self._rare_situation()
        if situation is None:
            steps: Steps = []
            for _ in range(self._chance.choice(_STEPS_IN_SKETCH)):
                steps = self._append(steps)
            # Some bugs count: the tenth flap, the entry that fills a table.
            steps = self._repeat(steps) if self._chance.random() < self._repeat_share else steps
        else:
            steps = self._vary(list(self._knowledge.situations[situation].sketch), situation)
        return tuple(steps[:MOST_STEPS]), situation

    def _begin_sketch(self) -> None:
        alone = [kind for kind in self._weights if kind not in TRAP_KINDS]
        rates = [self._knowledge.pay[kind].rate for kind in alone if kind in self._knowledge.pay]
        usual_rate = sum(rates) / len(rates) if rates and self._uses_feedback else 0.0

        def weight_of(kind: Action) -> float:
            pay = self._knowledge.pay.get(kind)
            favour = pay.rate / usual_rate if pay and usual_rate else 1.0
            return self._weights[kind] * min(max(favour, 1 / _MOST_FAVOUR), _MOST_FAVOUR)

        # Each kind draws a time at the rate of its weight, and the earliest few are kept.
        in_order = sorted(alone, key=lambda kind: self._chance.expovariate(weight_of(kind)))
        if not self._kinds or self._chance.random() > _SAME_KINDS_SHARE:
            self._kinds = in_order[: self._chance.choice(_KINDS_IN_SKETCH)]
        self._mean_traps = self._chance.choice(_TRAPS_IN_STEP)

    def _rare_situation(self) -> str | None:
        situations = self._knowledge.situations
        for name in islice(situations, len(self._names), None):
            self._names.append(name)
            what = name.partition(JOINT)[0]
            if what.partition(" ")[0] not in KINDS:
                self._by_behaviour.setdefault(what, []).append(name)
        if not self._names:
            return None
        # What the controller has done just once is one situation among thousands, and the best lead
        # of all. Our own faults and traps are not: we can repeat those at will.
        if self._by_behaviour and self._chance.random() < _BEHAVIOUR_SHARE:
            some = self._chance.choices(list(self._by_behaviour.values()), k=_CONTESTANTS)
            names = min(some, key=lambda names: sum(_price(situations[name]) for name in names))
            drawn = self._chance.choices(names, k=_CONTESTANTS)
        else:
            # A reboot makes ten times the situations of a move, but must not be drawn as often.
            drawn = [
                name
                for name in self._chance.choices(self._names, k=8 * _CONTESTANTS)
                for step in situations[name].sketch[-1:]
                if FAILURE_OF.get(step.do, step.do) in self._kinds
            ]
        usable = [name for name in drawn if situations[name].sketch][:_CONTESTANTS]
        return min(usable, key=lambda name: _price(situations[name]), default=None)

    # Variations

    def _vary(self, steps: Steps, situation: str) -> Steps:
        what = situation.partition(JOINT)[0]
        delay_s = self._knowledge.situations[situation].delay_s
        # Sketches grow with each variation. If the situation comes without the first steps too,
        # the shorter sketch takes this one's place.
        if len(steps) > 3 and self._chance.random() < _TRIMMED_SHARE:
            steps = steps[self._chance.randint(1, len(steps) - 2) :]
        if delay_s and self._chance.random() < 0.6:
            return self._extend(self._aim_at(steps, what, delay_s))
        changes: list[Callable[[Steps], Steps]] = [
            *[self._extend] * 4,
            *[self._add_trap] * 2,
            *[self._retime] * 2,
            lambda steps: self._change_one(steps, self._reordered),
            self._insert,
            self._remove,
            self._relocate,
            self._exchange,
            self._splice,
            self._repeat,
        ]
        for change in self._chance.choices(changes, k=self._chance.choice((1, 1, 2, 3))):
            steps = change(steps)
        return steps

    def _aim_at(self, steps: Steps, sign: Sign, delay_s: float) -> Steps:
        """The sign came `delay_s` after the last step. Have the next come just then."""
        is_awaitable = sign in self._knowledge.reactions.get(ALL_INPUTS, {})
        if not is_awaitable or self._chance.random() < 0.2:
            pause_s = round(min(delay_s * self._chance.uniform(0.7, 1.2), self._grace_s * 1.5), 4)
            return [*steps[:-1], replace(steps[-1], awaits="", pause_s=pause_s, settles=False)]
        last = replace(steps[-1], awaits=sign, pause_s=0.0, settles=False)
        if is_message(sign) and self._chance.random() < 0.6:
            last = _with_traps(last, self._traps_for(last, 1, sign))
        return [*steps[:-1], last]

    def _extend(self, steps: Steps) -> Steps:
        steps = list(steps)
        if steps[-1].settles and self._chance.random() < 0.7:
            steps[-1] = replace(steps[-1], settles=False)
        for _ in range(self._chance.choice((1, 1, 2, 3))):
            steps = self._append(steps)
        return steps

    def _add_trap(self, steps: Steps) -> Steps:
        return self._change_one(steps, lambda step: _with_traps(step, self._traps_for(step, 1)))

    def _retime(self, steps: Steps) -> Steps:
        return self._change_one(steps, self._timed)

    def _relocate(self, steps: Steps) -> Steps:
        spot, role = self._chance.randrange(SPOTS), self._draw_role()
        variant = self._chance.getrandbits(16)
        return self._change_one(
            steps, lambda step: replace(step, spot=spot, role=role, variant=variant)
        )

    def _insert(self, steps: Steps) -> Steps:
        at = self._chance.randrange(len(steps))
        return self._append(steps[:at]) + steps[at:]

    def _remove(self, steps: Steps) -> Steps:
        at = self._chance.randrange(len(steps))
        return steps[:at] + steps[at + 1 :] or steps

    def _exchange(self, steps: Steps) -> Steps:
        at = self._chance.randrange(len(steps))
        return [*steps[:at], *reversed(steps[at : at + 2]), *steps[at + 2 :]]

    def _splice(self, steps: Steps) -> Steps:
        other = self._rare_situation()
        return [*steps, *self._knowledge.situations[other].sketch] if other else steps

    def _repeat(self, steps: Steps) -> Steps:
        """One step again and again, with its recovery if it has one."""
        at = self._chance.randrange(len(steps))
        step = replace(steps[at], traps=(), awaits="", pause_s=min(steps[at].pause_s, _SLOW_S))
        undoing = RECOVERY_OF.get(step.do) or FAILURE_OF.get(step.do)
        step = replace(step, settles=step.settles and self._chance.random() < 0.5)
        once = [step, replace(step, do=undoing)] if undoing else [step]
        most = 2 if KINDS[step.do].upsets else 12
        return [*steps[:at], *once * self._chance.randint(1, most), *steps[at:]]

    def _change_one(self, steps: Steps, change: Callable[[SketchStep], SketchStep]) -> Steps:
        """More often a late one: the early ones only set the scene."""
        at = max(self._chance.randrange(len(steps)) for _ in range(2))
        return [*steps[:at], change(steps[at]), *steps[at + 1 :]]

    # Single steps

    def _append(self, steps: Steps) -> Steps:
        """With feedback, the one of a few candidates that has least often come at such a moment."""
        count = _CANDIDATES if steps and self._uses_feedback else 1
        candidates = [self._draw_step(steps) for _ in range(count)]
        step = max(candidates, key=lambda each: self._novelty(each, steps))
        if step.do in FAILURE_OF and all(
            each.do != FAILURE_OF[step.do] for each in _unmended(steps)
        ):
            # A race with a recovery needs a failure that is long past.
            steps = [replace(step, do=FAILURE_OF[step.do], settles=True), *steps]
        scale = sum(self._weights.get(kind, 0) for kind in TRAP_KINDS) / _USUAL_TRAP_WEIGHT
        traps = self._traps_for(
            step, int(min(self._mean_traps * scale, MOST_TRAPS) + self._chance.random())
        )
        if self._chance.random() < _REORDERED_SHARE:
            step = self._reordered(step)
        return [*steps, self._timed(_with_traps(step, traps))]

    def _novelty(self, step: SketchStep, before: Steps) -> float:
        if not before or before[-1].settles:
            return 0.0
        last = before[-1]
        is_near = (
            last.spot == step.spot
            and "replica" not in KINDS[last.do].required[:1] + KINDS[step.do].required[:1]
        )
        circumstances = [
            f"just after {last.kind}{' nearby' * is_near}",
            *([f"just after {last.awaits}"] if last.awaits else ()),
            *(trapped(trap.do, trap.sign) for trap in last.traps),
        ]
        return sum(
            1 / (1 + self._knowledge.times(step.kind + JOINT + each)) for each in circumstances
        )

    def _draw_step(self, before: Steps) -> SketchStep:
        chance, unmended = self._chance, _unmended(before)
        if unmended and chance.random() < _RECOVERY_SHARE:
            failure = chance.choice(unmended)
            return SketchStep(RECOVERY_OF[failure.do], failure.spot)
        kind, spot = chance.choice(self._kinds), chance.choices(range(SPOTS), _SPOT_WEIGHTS)[0]
        if any((each.do, each.spot) == (kind, spot) for each in unmended):
            spot = (spot + 1) % SPOTS
        elif kind in RECOVERY_OF and KINDS[kind].lasts == "long" and chance.random() < _OLD_SHARE:
            kind = RECOVERY_OF[kind]
        return SketchStep(kind, spot, self._draw_role(), chance.getrandbits(16))

    def _draw_role(self) -> Role:
        roles: tuple[Role, ...] = ("master", "backup", "any")
        return self._chance.choices(roles, (6, 2, 2))[0]

    def _traps_for(
        self, step: SketchStep, count: int, sign: Sign | None = None
    ) -> list[SketchTrap]:
        chance = self._chance
        hold_weight, drop_weight = (self._weights.get(kind, 0) for kind in TRAP_KINDS)
        # A trap that stays empty costs nothing, so rare messages are tried too.
        odds = {
            each: math.sqrt(share) * oddness
            for each, share, oddness in self._signs_after(step)
            if is_message(each)
        }
        traps = []
        for _ in range(count if (sign or odds) and hold_weight + drop_weight else 0):
            target = sign or chance.choices(list(odds), list(odds.values()))[0]
            reaction = self._knowledge.reactions.get(step.kind, {}).get(target)
            is_local = reaction and chance.random() * reaction.times < reaction.times_local
            is_hold = chance.random() * (hold_weight + drop_weight) < hold_weight
            trap = SketchTrap(
                "hold" if is_hold else "drop",
                target,
                chance.choice(
                    ("here", "here", "all", "all", "anywhere")
                    if is_local
                    else ("all", "nearby", "anywhere", "anywhere")
                ),
                self._draw_role(),
                lasts=chance.choice((0, 0, 1, 2)),
            )
            traps.append(trap)
        return traps

    def _reordered(self, step: SketchStep) -> SketchStep:
        """Swaps two messages that reach the replicas soon after this kind of input.

        A race that is won in this way is in the recording as an order, which a replay can keep.
        """
        reactions = self._knowledge.reactions.get(step.kind, {})
        odds = {
            sign: share * oddness
            for sign, share, oddness in self._signs_after(step)
            if sign.startswith(("to-controller", "peers")) and reactions[sign].delay_s < _SLOW_S
        }
        pair = set(self._chance.choices(list(odds), list(odds.values()), k=2)) if odds else set()
        if len(pair) < 2:
            return replace(step, overtakes=None)
        sooner, later = sorted(pair, key=lambda sign: (reactions[sign].delay_s, sign))
        return replace(step, overtakes=(later, sooner))

    def _timed(self, step: SketchStep) -> SketchStep:
        """Draws anew when the next input goes in."""
        chance, is_slow = self._chance, KINDS[step.do].upsets
        step = replace(step, awaits="", pause_s=0.0, settles=chance.random() < _SETTLE_SHARE)
        reactions = self._knowledge.reactions.get(step.kind, {})
        # Waiting costs time, so it is for what comes often and soon.
        odds = {
            sign: share**2 * oddness / (1 + reactions[sign].delay_s / _SLOW_S)
            for sign, share, oddness in self._signs_after(step)
            if share >= _LEAST_AWAITED_SHARE
        }
        draw = chance.random()
        if draw < (0.02 if step.traps else 0.005):  # long enough for a timeout
            return replace(step, pause_s=self._seconds(self._grace_s / 20, self._grace_s * 1.5))
        if step.traps and step.traps[-1].sign in odds and draw < 0.75:
            return replace(step, awaits=step.traps[-1].sign)
        if odds and chance.random() < (0.6 if is_slow else 0.35):
            return replace(step, awaits=chance.choices(list(odds), list(odds.values()))[0])
        if is_slow and chance.random() < 0.4:  # somewhere in the election
            return replace(step, pause_s=self._seconds(self._grace_s / 100, self._grace_s / 4))
        return replace(step, pause_s=self._seconds(0.0005, 0.03) * (chance.random() < 0.25))

    def _signs_after(self, step: SketchStep) -> list[tuple[Sign, float, float]]:
        """How often each follows this kind of input, and how far it is from following them all."""
        inputs, reactions = self._knowledge.inputs, self._knowledge.reactions
        found = []
        for sign, reaction in reactions.get(step.kind, {}).items():
            anywhere = reactions.get(ALL_INPUTS, {}).get(sign, reaction)
            oddness = 1.1 - min(anywhere.times / max(inputs.get(ALL_INPUTS, 0), 1), 1)
            found.append((sign, max(reaction.times, 1) / max(inputs[step.kind], 1), oddness))
        return found

    def _seconds(self, least_s: float, most_s: float) -> float:
        """Evenly on a log scale, since we do not know the scale of the controller's timers."""
        return round(math.exp(self._chance.uniform(math.log(least_s), math.log(most_s))), 4)


def _price(reached: Reached) -> float:
    """Low for a situation that is rare, has seldom been built on, and is quick to reach."""
    return (reached.times + reached.tries) * math.sqrt(reached.cost_s + _SLOW_S)


def _unmended(steps: Steps) -> Steps:
    failures: dict[tuple[Action, int], SketchStep] = {}
    for step in steps:
        if step.do in RECOVERY_OF:
            failures[step.do, step.spot] = step
        elif step.do in FAILURE_OF:
            failures.pop((FAILURE_OF[step.do], step.spot), None)
    return list(failures.values())


def _with_traps(step: SketchStep, traps: list[SketchTrap]) -> SketchStep:
    return replace(step, traps=(*step.traps, *traps)[-MOST_TRAPS:])
