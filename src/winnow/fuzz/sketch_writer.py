"""Draws a few faults at random, with their order and their timing. sketch.py shows the result.

The choices are aimed by what the controller has been seen to do. If a link's failure is followed by
a flow-mod within 3 ms, then the fuzzer may hold that flow-mod, drop it, or kill the master just as
it is sent. Nothing here favours inputs that did well before: journal/feedback.md has the
measurements which showed that this does not pay.
"""

import math
import random
from typing import Literal

from msgspec.structs import replace

from winnow.fuzz.drawing import TRAP_KINDS
from winnow.fuzz.knowledge import ALL_INPUTS, Knowledge
from winnow.fuzz.signs import Sign, is_message
from winnow.fuzz.sketch import Role, Sketch, SketchStep, SketchTrap, Where
from winnow.fuzz.terrain import SPOTS
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS, RECOVERY_OF
from winnow.trace.scenarios.lines import Action
from winnow.trace.targets.target import Target

# Faults hide each other: an election rewrites the routes that a lost message had left wrong. So
# most sketches have only one or two kinds of fault.
_KINDS_IN_SKETCH = (1, 1, 2, 2, 2, 3, 3, 8)
# The kinds change when their time is up, and also before this share of the sketches.
_EARLY_CHANGE_SHARE = 0.15
_STEPS_IN_SKETCH = (2, 2, 3, 3, 4, 4, 5, 6, 8)
_REPEAT_SHARES = (0.05, 0.1, 0.3)  # of the sketches, so many repeat a step. Each run draws one
_SPOT_WEIGHTS = (8, 3, 3, 2, 2, 2)
_TRAPS_IN_STEP = (0, 0.2, 0.5, 1.0)  # on average, with the default weights. Each sketch draws one
_MOST_TRAPS_IN_STEP = 4
_PLACES_OF_LOCAL_TRAPS: tuple[Where, ...] = ("here", "here", "all", "all", "anywhere")
_PLACES_OF_OTHER_TRAPS: tuple[Where, ...] = ("all", "nearby", "anywhere", "anywhere")
_LASTS = (0, 0, 1, 2)  # a hold ends after so many further inputs, or with 0 at the settle
_ROLES: tuple[Role, ...] = ("master", "master", "master", "backup", "any")
_USUAL_TRAP_WEIGHT = sum(KINDS[kind].weight or 0 for kind in TRAP_KINDS)
_RECOVERY_SHARE = 0.3  # of the steps, so many mend a fault of the same sketch
_OLD_SHARE = 0.25  # of the other steps, so many mend something that broke before the sketch began
_REORDERED_SHARE = 0.12  # so many make one message overtake another
_SETTLE_SHARE = 0.2  # after so many, the network settles before the next
_BUSY_TAKEOVER_SHARE = 0.5  # of the faults of replicas, so many are followed by a run of changes
# Each replica has only one real upgrade in a run. Amid changes of the network, the outage that it
# causes would be excused, so most upgrades get a burst of their own.
_LONE_UPGRADE_SHARE = 0.75
_LEAST_AWAITED_SHARE = 0.3  # a message is waited for only if it follows so many inputs of a kind
_SLOW_S = 0.1  # a message that takes this long is awaited half as often as one that comes at once


class SketchWriter:
    def __init__(
        self,
        chance: random.Random,
        weights: dict[Action, float],
        knowledge: Knowledge,
        target: Target,
    ) -> None:
        """`knowledge` says which messages follow each kind of input, so that faults can be timed to
        them. It goes on growing during the run.
        """
        self._chance = chance
        self._weights = weights
        self._knowledge = knowledge
        self._grace_s = target.check.grace_s
        self._weights_during_elections = {
            kind: weight
            for kind, weight in weights.items()
            if kind not in TRAP_KINDS and "replica" not in KINDS[kind].required
            if kind != "host-move" or target.fuzz_finds_silent_hosts
        }
        self._repeat_share = chance.choice(_REPEAT_SHARES)
        self._kinds: list[Action] = []
        self._new_kinds_at_s = 0.0

    def write(self, now_s: float) -> Sketch:
        """Draws the next few faults, with their order and timing but not yet their places.

        `now_s` is the time since the run began, on the controller's clock.
        """
        if now_s >= self._new_kinds_at_s or self._chance.random() < _EARLY_CHANGE_SHARE:
            self._choose_kinds(now_s)
        mean_traps = self._chance.choice(_TRAPS_IN_STEP)
        steps: Sketch = []
        for _ in range(self._chance.choice(_STEPS_IN_SKETCH)):
            step = self._draw_step(steps, self._kinds)
            failure = FAILURE_OF.get(step.do)
            if failure and all(each.do != failure for each in _unmended(steps)):
                # A race with a recovery needs a failure that is long past.
                steps.insert(0, replace(step, do=failure, settles=True))
            step = replace(step, traps=self._traps_for(step, mean_traps))
            if self._chance.random() < _REORDERED_SHARE:
                step = self._reordered(step)
            steps.append(self._timed(step))
            if KINDS[step.do].cuts_off and self._chance.random() < _BUSY_TAKEOVER_SHARE:
                self._add_changes_meanwhile(steps)
        upgrades = [step for step in steps if step.do == "controller-upgrade"]
        if upgrades and self._chance.random() < _LONE_UPGRADE_SHARE:
            return [replace(upgrades[0], traps=(), overtakes=None)]
        return self._repeat(steps) if self._chance.random() < self._repeat_share else steps

    def _choose_kinds(self, now_s: float) -> None:
        """Picks the kinds of fault for the next stretch of time.

        A link's failure is over in a tenth of the time that an election takes. If each choice had
        the same number of faults, elections would take up most of a run.
        """
        alone = [kind for kind in self._weights if kind not in TRAP_KINDS]
        # Each kind draws a time at the rate of its weight, and the earliest few are kept.
        alone.sort(key=lambda kind: self._chance.expovariate(self._weights[kind]))
        self._kinds = alone[: self._chance.choice(_KINDS_IN_SKETCH)]
        self._new_kinds_at_s = now_s + self._grace_s * self._chance.expovariate(2)

    def _add_changes_meanwhile(self, steps: Sketch) -> None:
        """Plans a few changes to the network for the time of the election that the last planned
        fault may set off.

        An election takes long, and a change costs little, so one election can race with several.
        """
        chance, count = self._chance, self._chance.randint(2, 6)
        weights = self._weights_during_elections
        kinds = chance.choices(list(weights), list(weights.values())) if weights else []
        longest_pause_s = 2 * self._seconds(self._grace_s / 20, self._grace_s / 2) / count
        steps[-1] = replace(steps[-1], settles=False)
        for _ in range(count if kinds else 0):
            pause_s = round(chance.uniform(0, longest_pause_s), 4)
            steps.append(replace(self._draw_step(steps, kinds), pause_s=pause_s))

    def _repeat(self, steps: Sketch) -> Sketch:
        """Makes one of the planned faults and its recovery happen several times over.

        That is for bugs that need a count to be reached, such as the tenth flap or a full table.
        """
        at = self._chance.randrange(len(steps))
        step = replace(steps[at], traps=(), awaits="", pause_s=min(steps[at].pause_s, _SLOW_S))
        undoing = RECOVERY_OF.get(step.do) or FAILURE_OF.get(step.do)
        step = replace(step, settles=step.settles and self._chance.random() < 0.5)
        once = [step, replace(step, do=undoing)] if undoing else [step]
        most = 2 if KINDS[step.do].upsets else 12
        return [*steps[:at], *once * self._chance.randint(1, most), *steps[at:]]

    def _draw_step(self, before: Sketch, kinds: list[Action]) -> SketchStep:
        """Draws a fault of one of these kinds, or the recovery from a fault among the steps
        `before`.
        """
        chance, unmended = self._chance, _unmended(before)
        if unmended and chance.random() < _RECOVERY_SHARE:
            failure = chance.choice(unmended)
            return SketchStep(RECOVERY_OF[failure.do], failure.spot)
        kind = chance.choice(kinds)
        (spot,) = chance.choices(range(SPOTS), _SPOT_WEIGHTS)
        if any((each.do, each.spot) == (kind, spot) for each in unmended):
            spot = (spot + 1) % SPOTS
        elif kind in RECOVERY_OF and KINDS[kind].lasts == "long" and chance.random() < _OLD_SHARE:
            kind = RECOVERY_OF[kind]
        return SketchStep(kind, spot, chance.choice(_ROLES), chance.getrandbits(16))

    def _traps_for(self, step: SketchStep, mean_count: float) -> tuple[SketchTrap, ...]:
        """Draws, at random, which messages to hold back or drop after this planned input.

        It picks among those that inputs of its kind have been seen to cause.
        """
        chance = self._chance
        hold_weight, drop_weight = (self._weights.get(kind, 0) for kind in TRAP_KINDS)
        mean_count *= (hold_weight + drop_weight) / _USUAL_TRAP_WEIGHT
        count = int(min(mean_count, _MOST_TRAPS_IN_STEP) + chance.random())
        # A hold or drop that catches nothing costs nothing, so rare messages are tried too.
        odds = {
            each: math.sqrt(share) * oddness
            for each, share, oddness in self._signs_after(step)
            if is_message(each)
        }
        traps = []
        for _ in range(count if odds else 0):
            target = chance.choices(list(odds), list(odds.values()))[0]
            reaction = self._knowledge.reactions.get(step.kind, {}).get(target)
            is_local = reaction and chance.random() * reaction.times < reaction.times_local
            is_hold = chance.random() * (hold_weight + drop_weight) < hold_weight
            do: Literal["hold", "drop"] = "hold" if is_hold else "drop"
            where = chance.choice(_PLACES_OF_LOCAL_TRAPS if is_local else _PLACES_OF_OTHER_TRAPS)
            traps.append(
                SketchTrap(do, target, where, chance.choice(_ROLES), chance.choice(_LASTS))
            )
        return tuple(traps)

    def _reordered(self, step: SketchStep) -> SketchStep:
        """Plans for one message to overtake another, of those that reach the replicas soon after
        this kind of input.

        A race that is won in this way shows in the recording as an order of messages, which a
        replay can keep.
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
        """Draws when the next input goes in: at once, after a pause, or when a message is seen."""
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
        """The messages and state changes that this kind of input seems to cause.

        With each come the share of these inputs that it follows, and a weight that is low if it
        follows every other input too, as a heartbeat does.
        """
        inputs, reactions = self._knowledge.inputs, self._knowledge.reactions
        found = []
        for sign, reaction in reactions.get(step.kind, {}).items():
            share = max(reaction.times, 1) / max(inputs[step.kind], 1)
            anywhere = reactions.get(ALL_INPUTS, {}).get(sign, reaction)
            usual_share = min(anywhere.times / max(inputs.get(ALL_INPUTS, 0), 1), 1)
            # What is rare after this kind, and commoner after others, was the work of those others.
            if share >= min(usual_share, _LEAST_AWAITED_SHARE):
                found.append((sign, share, 1.1 - usual_share))
        return found

    def _seconds(self, least_s: float, most_s: float) -> float:
        """Draws a time evenly on a log scale, since the controller's timers may be of any size."""
        return round(math.exp(self._chance.uniform(math.log(least_s), math.log(most_s))), 4)


def _unmended(steps: Sketch) -> Sketch:
    """Returns the planned failures among these steps from which no later step recovers."""
    failures: dict[tuple[Action, int], SketchStep] = {}
    for step in steps:
        if step.do in RECOVERY_OF:
            failures[step.do, step.spot] = step
        elif step.do in FAILURE_OF:
            failures.pop((FAILURE_OF[step.do], step.spot), None)
    return list(failures.values())
