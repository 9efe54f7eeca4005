"""Turns a plan into lines: times each input against the messages that the one before it causes.

An input may follow at once, after a short pause, or just as a certain message is sent. That message
may also be held across the inputs that follow, or dropped.
"""

import math
import random
from collections import Counter

from msgspec.structs import replace

from winnow.fuzz.faults import LOSSY_SHARE, REPLICA_INPUTS, Plan
from winnow.fuzz.reactions import PeerMessage, Reaction, Repertoire, State, Stimulus, SwitchMessage
from winnow.trace.lines import SETTLE, Action, Line, ReplicaName, Selector
from winnow.trace.target import Target

# A controller can notice the loss of these, or make up for it by polling. It could not with a
# packet-in, a handshake or one part of a multipart reply.
_DROPPABLE_TYPES = frozenset(
    [
        "FLOW_MOD",
        "GROUP_MOD",
        "PORT_STATUS",
        "BARRIER_REQUEST",
        "BARRIER_REPLY",
        "ROLE_REQUEST",
        "ROLE_REPLY",
        "MULTIPART_REQUEST",
    ]
)

_ANSWERS_TO_MOVE: tuple[Reaction, ...] = (
    SwitchMessage("to-switch", "FLOW_MOD", is_local=True),
    SwitchMessage("to-switch", "BARRIER_REQUEST", is_local=True),
    SwitchMessage("to-controller", "BARRIER_REPLY", is_local=True),
)

_HOLDS_PER_BURST = 8
_TIMED_LAST_LINES = 3
_AFTER_SHARE = 0.3
_AFTER_SHARE_WHEN_CAUGHT = 0.8
_PAUSE_SHARE = 0.15
_PAUSE_S = (0.0005, 0.03)
_ELECTION_PAUSE_SHARE = 0.4
_RELEASE_SHARE = 0.3
_LEAST_PATIENCE_S = 0.005


class Aimer:
    def __init__(self, chance: random.Random, target: Target, repertoire: Repertoire) -> None:
        self._chance = chance
        self._repertoire = repertoire
        self._grace_s = target.check.grace_s
        self._replicas = target.replicas
        # Without framing, a drop would tear a message apart.
        self._may_drop_peer_messages = target.peers.framing != "opaque"
        self._most_traps = {"drop": target.fuzz_drops_per_burst, "hold": _HOLDS_PER_BURST}
        self._laid: Counter[Action] = Counter()

    def lines_for(self, plan: Plan) -> list[Line]:
        """The plan's lines in their order, with holds, drops and timing added, and a settle."""
        lines: list[Line] = []
        holds: list[Selector] = []
        timing = SETTLE
        self._laid.clear()
        for index, (line, sites) in enumerate(zip(plan.lines, plan.sites, strict=True)):
            stimulus = self._stimulus_of(line)
            step = [line]
            caught = None
            if not line.after:
                releases = self._release_some(holds)
                is_followed = any(later.after for later in plan.lines[index + 1 :])
                traps, caught = self._lay_traps(plan, stimulus, sites, is_followed)
                holds += [trap.selector for trap in traps if trap.do == "hold" and trap.selector]
                step = [*traps, line, *releases]
                step[0] = _timed_like(timing, step[0])
            lines += step
            # Waiting is what a burst costs, and later inputs tend to undo an early race.
            is_timed = self._chance.random() * (len(plan.lines) - index) < _TIMED_LAST_LINES
            timing = self._draw_timing(stimulus, sites, caught) if is_timed else SETTLE
        # A settle would end the holds at once, before the last input had been answered.
        lines.append(timing if holds else SETTLE)
        if plan.has_long_wait:
            position = self._chance.randrange(len(lines) // 2, len(lines))
            wait_s = self._draw_seconds(self._grace_s / 20, self._grace_s * 1.5)
            lines[position] = replace(lines[position], wait_s=wait_s)
        return lines

    def _stimulus_of(self, line: Line) -> Stimulus:
        is_lone_master = self._replicas == 1 and line.do in ("controller-crash", "channel-down")
        return Stimulus(line.do, line.replica == "master" or is_lone_master)

    def _release_some(self, holds: list[Selector]) -> list[Line]:
        if not holds or self._chance.random() > _RELEASE_SHARE:
            return []
        selector = holds.pop(self._chance.randrange(len(holds)))
        # By now "master" may mean another replica, and then nothing would be released.
        selector = replace(selector, replica=None, sender=None, receiver=None)
        return [Line("release", selector=selector, wait_s=self._draw_seconds(*_PAUSE_S))]

    def _lay_traps(
        self, plan: Plan, stimulus: Stimulus, sites: tuple[int, ...], is_followed_move: bool
    ) -> tuple[list[Line], tuple[Reaction, Selector] | None]:
        """Holds and drops for things that this input will cause, and one of those things."""
        holdable = self._repertoire.worth_trapping(stimulus)
        if is_followed_move:
            # The next line counts on this move being heard, so only the answer may be caught.
            holdable = {each: holdable[each] for each in _ANSWERS_TO_MOVE if each in holdable}
            sites = sites[:1]
        droppable = {each: holdable[each] for each in holdable if self._is_droppable(each)}
        # Only some bursts are lossy, so they make up for the rest.
        mean_drops = plan.phase.mean_drops / LOSSY_SHARE if plan.is_lossy else 0
        wanted: list[tuple[Action, float, dict[Reaction, float]]] = [
            ("drop", mean_drops, droppable),
            ("hold", plan.phase.mean_holds, holdable),
        ]
        traps: list[Line] = []
        caught = None
        for action, mean_count, choices in wanted:
            most = self._most_traps[action]
            count = int(min(mean_count, most / len(plan.lines)) + self._chance.random())
            for _ in range(min(count, most - self._laid[action])):
                if reaction := self._pick(choices):
                    selectors = self._selectors_for(reaction, sites, is_trap=True)
                    traps += [Line(action, selector=selector) for selector in selectors]
                    caught = reaction, selectors[0]
                    self._laid[action] += 1
        return traps, caught

    def _pick(self, weights: dict[Reaction, float]) -> Reaction | None:
        return self._chance.choices(list(weights), list(weights.values()))[0] if weights else None

    def _is_droppable(self, reaction: Reaction) -> bool:
        if isinstance(reaction, SwitchMessage):
            return reaction.type in _DROPPABLE_TYPES
        return isinstance(reaction, PeerMessage) and self._may_drop_peer_messages

    def _selectors_for(
        self, reaction: Reaction, sites: tuple[int, ...], is_trap: bool
    ) -> list[Selector]:
        """News often travels two ways, from both ends of a link or to two peers; a trap may too."""
        takes_both = is_trap and self._chance.random() < 0.5
        match reaction:
            case State(name):
                return [Selector(state=name)]
            case PeerMessage(word, is_from_master):
                sender = "master" if is_from_master and is_trap else None
                receiver = self._pick_backup() if sender and not takes_both else None
                selector = Selector(sender=sender, receiver=receiver, contains=word or "")
                return [selector] * (1 + takes_both)
        switches: list[int | None] = [None]
        if reaction.is_local and sites:
            switches = [*sites] if takes_both else [self._chance.choice(sites)]
        elif is_trap and self._chance.random() < 0.3:
            lately_programmed = list(self._repertoire.programmed)
            switches = [self._chance.choice([*sites, *lately_programmed, None])]
        replica = None
        if is_trap and reaction.type == "PORT_STATUS" and self._replicas > 1:
            replica = "master" if self._chance.random() < 0.7 else self._pick_backup()
        return [Selector(switch, reaction.direction, reaction.type, replica) for switch in switches]

    def _pick_backup(self) -> ReplicaName:
        return "backup" if self._chance.random() < 0.5 else self._chance.randrange(self._replicas)

    def _draw_timing(
        self, stimulus: Stimulus, sites: tuple[int, ...], caught: tuple[Reaction, Selector] | None
    ) -> Line:
        """When the next line goes in, as a settle that carries only `wait` or `after`."""
        is_slow = stimulus.do in REPLICA_INPUTS
        likely = self._repertoire.worth_awaiting(stimulus)
        awaited = None
        if caught and caught[0] in likely and self._chance.random() < _AFTER_SHARE_WHEN_CAUGHT:
            awaited = caught
        if awaited is None and self._chance.random() < _AFTER_SHARE * (2 if is_slow else 1):
            reaction = self._pick(likely)
            if reaction is not None:
                awaited = reaction, self._selectors_for(reaction, sites, is_trap=False)[0]
        if awaited is not None:
            reaction, selector = awaited
            patience_s = 2 * self._repertoire.delay_s(stimulus, reaction) + _LEAST_PATIENCE_S
            # A message that is held for long would cause an election of its own.
            patience_s = min(patience_s, self._grace_s / (4 if is_slow else 25))
            anyone = replace(selector, replica=None, sender=None, receiver=None)
            return replace(SETTLE, after=anyone, within_s=round(patience_s, 4))
        if is_slow and self._chance.random() < _ELECTION_PAUSE_SHARE:
            wait_s = self._draw_seconds(self._grace_s / 100, self._grace_s / 4)
            return replace(SETTLE, wait_s=wait_s)
        if self._chance.random() < _PAUSE_SHARE:
            return replace(SETTLE, wait_s=self._draw_seconds(*_PAUSE_S))
        return SETTLE

    def _draw_seconds(self, least_s: float, most_s: float) -> float:
        """Evenly on a log scale, since we do not know the scale of the controller's timers."""
        return round(math.exp(self._chance.uniform(math.log(least_s), math.log(most_s))), 4)


def _timed_like(timing: Line, line: Line) -> Line:
    return replace(line, wait_s=timing.wait_s, after=timing.after, within_s=timing.within_s)
