"""Learns the keys, the writes and the announcements of a store from the calls to it.

It knows no store. An *announcement* is of the kind that the store sends unasked. A *key* is a text
that is both in a request and in announcements. A *write* is a request of a kind whose keys are
mostly announced soon after.

    replica 0 -> store    put /ports/7          a write
    store -> replica 1    changed /ports/7      an announcement, so "/ports/7" is a key
"""

import math
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Set
from functools import cached_property
from statistics import fmean
from typing import NamedTuple

from winnow.replay.learn.fingerprints import Fingerprinter
from winnow.replay.learn.key_names import (
    family_of,
    texts_in,
)
from winnow.trace.events import Fate, Input, Message, MessageRoute, Outcome, Trace
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import Selector
from winnow.trace.scenarios.shapes import is_of_the_transport
from winnow.trace.targets.layout import Layout

PROMPT_S = 0.3  # an answer or an announcement that nothing holds up comes within this time
_COMMON = 0.75  # a text that is in this share of the announcements is no key


class StoreMessage(NamedTuple):
    """One message between the controller and a store, in either direction."""

    at_s: float  # when it was sent
    replica: int  # the controller's
    route: MessageRoute
    kind: Selector
    texts: tuple[bytes, ...]
    has_arrived: bool
    data: bytes
    held_until_s: float  # when it was delivered or lost


class StoreCalls:
    def __init__(
        self, trace: Trace, fingerprinter: Fingerprinter, like: "StoreCalls | None" = None
    ) -> None:
        """`like` is a longer run, which shows better which kinds are announcements and writes."""
        self._like = like
        controller = Layout(trace.header.target).controller
        outcomes = {each.message: each for each in trace.records if type(each) is Outcome}
        self.grace_s = trace.header.target.check.grace_s
        self.end_s = trace.summary.seconds
        self.messages: list[StoreMessage] = []
        self.killed_s: dict[object, float] = {}  # when each replica's controller last was
        for position, each in enumerate(trace.records):
            if type(each) is Input and each.changed and KINDS[each.line.do].ends_process:
                if each.line.process in (None, controller):
                    self.killed_s[each.line.replica] = each.time_us / 1e6
            elif type(each) is Message and (route := each.route):
                ends = (route.sender, ~each.source), (route.receiver, ~each.dest)
                (caller, replica), (called, _) = ends[::-1] if route.is_reply else ends
                if caller == controller != called and not is_of_the_transport(each.label):
                    kind, texts = fingerprinter.form_of(each).content, texts_in(each.data)
                    end = outcomes.get(position, each)
                    has_arrived, end_s = end.fate is Fate.DELIVERED, end.time_us / 1e6
                    facts = replica, route, kind, texts, has_arrived, each.data, end_s
                    self.messages.append(StoreMessage(each.time_us / 1e6, *facts))

    @cached_property
    def announcing(self) -> dict[str, Selector]:
        """For each port, the commonest kind that the store sends long after it was last asked,
        when it owes no answer.
        """
        if self._like:
            return self._like.announcing
        asked_s: dict[int, float] = {}  # by connection
        owed = Counter[int]()
        # A short run may have no sure example, and the less sure ones then decide.
        unasked: dict[tuple[bool, bool, str], Counter[Selector]] = defaultdict(Counter)
        for each in self.messages:
            connection = each.route.connection
            silence_s = each.at_s - asked_s.get(connection, 0)
            if not each.route.is_reply:
                asked_s[connection] = each.at_s
            elif silence_s > PROMPT_S / (1 if owed[connection] else 10):
                unasked[not owed[connection], silence_s > PROMPT_S, each.route.channel][
                    each.kind
                ] += 1
            owed[connection] = max(0, owed[connection] + (-1 if each.route.is_reply else 1))
        return {place[-1]: unasked[place].most_common(1)[0][0] for place in sorted(unasked)}

    @cached_property
    def announcements(self) -> list[StoreMessage]:
        replies = (each for each in self.messages if each.route.is_reply)
        return [each for each in replies if each.kind == self.announcing.get(each.route.channel)]

    @cached_property
    def heard(self) -> list[StoreMessage]:
        """The store's messages that a replica has read. One that was held up may have arrived only
        when its replica had given that connection up, and was listening on a new one.
        """
        firsts = {each.route.connection: each for each in reversed(self.announcements)}.values()

        def is_too_late(message: StoreMessage) -> bool:
            return message.held_until_s > message.at_s + PROMPT_S and any(
                message.at_s < each.at_s < message.held_until_s
                for each in firsts
                if each.replica == message.replica
                if each.route.connection != message.route.connection
            )

        replies = (each for each in self.messages if each.has_arrived and each.route.is_reply)
        return [each for each in replies if not is_too_late(each)]

    @cached_property
    def has_answers_behind_announcements(self) -> bool:
        """Whether both come on one connection, so that to hold the one also holds the other."""
        written_on = {each.route.connection for each in self.writes}
        return sum(it.route.connection in written_on for it in self.announcements) > 0.9 * len(
            self.announcements
        )

    @cached_property
    def requests(self) -> list[StoreMessage]:
        return [each for each in self.messages if each.has_arrived and not each.route.is_reply]

    @cached_property
    def listeners(self) -> dict[str, set[int]]:
        """For each port, the replicas that are sent announcements there."""
        listeners = defaultdict(set)
        for each in self.announcements:
            listeners[each.route.channel].add(each.replica)
        return listeners

    @cached_property
    def announced(self) -> dict[bytes, list[StoreMessage]]:
        """The announcements of each key. A key comes before its value.

        Keys that most listeners are never told of, as in the queue of a lock, are left out.
        """
        asked = {text for each in self.requests for text in each.texts}
        by_text: dict[bytes, list[StoreMessage]] = defaultdict(list)
        for each in self.announcements:
            for text in asked.intersection(each.texts):
                by_text[text].append(each)
        telling = {it for it in by_text if len(by_text[it]) < _COMMON * len(self.announcements)}
        firsts = {next(filter(telling.__contains__, it.texts), b"") for it in self.announcements}
        shares: dict[str, list[float]] = defaultdict(list)  # of the listeners, for each change
        for text in firsts & telling:
            listeners = self.listeners[by_text[text][0].route.channel]
            shares[family_of(text)] += (
                len(it) / len(listeners) for it in changes_in(by_text[text])
            )
        return {
            it: by_text[it]
            for it in sorted(firsts & telling)
            if fmean(shares[family_of(it)]) > 0.55
        }

    @property
    def keys(self) -> Set[bytes]:
        return self.announced.keys()

    def key_of(self, request: StoreMessage) -> bytes | None:
        """A request may first name other keys, on which it is conditional."""
        return next(filter(self.announced.__contains__, reversed(request.texts)), None)

    @cached_property
    def writes(self) -> list[StoreMessage]:
        kinds = (self._like or self).kinds_of_write
        return [each for each in self.requests if each.kind in kinds]

    @cached_property
    def kinds_of_write(self) -> set[Selector]:
        """A read follows an announcement of its key, and a write comes before one."""
        votes: dict[Selector, list[int]] = defaultdict(list)
        for each in self.requests:
            if key := self.key_of(each):
                lately, now, soon = (
                    bisect(self.announced[key], each.at_s + offset_s, key=lambda it: it.at_s)
                    for offset_s in (-PROMPT_S, 0.0, PROMPT_S)
                )
                votes[each.kind].append((now < soon) - (lately < now))
        return {kind for kind, cast in votes.items() if sum(cast) > 0}


def changes_in(announcements: list[StoreMessage]) -> list[list[StoreMessage]]:
    """Groups the announcements of one key by the change that they tell of."""
    changes: list[list[StoreMessage]] = []
    first, told, last_s = 0, Counter[int](), -math.inf  # of those that closely follow each other
    for each in announcements:
        if each.at_s > last_s + PROMPT_S:
            first, told = len(changes), Counter()
        place, last_s = first + told[each.replica], each.at_s
        told[each.replica] += 1
        changes += [[]] if place == len(changes) else []
        changes[place].append(each)
    return changes
