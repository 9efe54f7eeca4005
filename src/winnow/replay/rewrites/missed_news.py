"""Keeps a change of the network from a replica, if the harm is a frame that goes wrong.

Each form goes to one replica, which is chosen by its part: the one that is master where the harm
showed, or the one that leads the others. A diagnosis ties the frame to the news that was missed, so
other forms may hit all replicas. Each is also offered in the *settings* without which the missed
news may do no harm, such as the links that were down at the end.
"""

from collections.abc import Iterator, Sequence
from os.path import commonprefix

from msgspec.structs import replace

from winnow.replay.graph import Edge
from winnow.replay.learn.mishaps import Mishap
from winnow.replay.rewrites.breaking import BrokenCall, NewCall, StoreTraffic
from winnow.replay.rewrites.recording import FailedRun, PastInput, numbers_of
from winnow.replay.rewrites.rewrite import Rewrite, after, before
from winnow.trace.scenarios.fairness import CALM_IN_GRACES
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import SETTLE, Line, Ordering, Part, Selector

_FORMS_IN_A_SETTING = 2
_MOST_NEWS = 3
_HEAD_START = 3  # so many forms of one piece of news go before the first form of the next


def for_a_frame(recording: FailedRun, breaks: list[BrokenCall]) -> Iterator[Rewrite]:
    """`breaks` are the accidents to go by where the calls to the store show nothing as missed."""
    missed = _missed_news(recording)
    chosen = {each.news: each for each, _ in reversed(missed)}
    in_order = [chosen[news] for news in dict.fromkeys(each.news for each, _ in missed)]
    others = {each.news: each for each in breaks if each.news not in chosen}.values()
    blamed = recording.diagnosis.news_input
    accidents = sorted(
        (*in_order, *others), key=lambda it: (it.news.number != blamed, blamed not in it.news.pair)
    )
    if missed and (move := _move_off_the_hurt_port(recording)):
        first = chosen.get(move, in_order[0]._replace(news=move))
        accidents = [first, *(each for each in accidents if each.news is not move)]
    ranked = [
        (place + _HEAD_START * rank, form)
        for rank, accident in enumerate(accidents[:_MOST_NEWS])
        for place, form in enumerate(_NewsFaults(recording, accident, missed).in_each_setting())
    ]
    return (form for _, form in sorted(ranked, key=lambda each: each[0]))


def _move_off_the_hurt_port(recording: FailedRun) -> PastInput | None:
    """The last move by which the failing frame's addressee left the port where that frame ends."""
    addressee, move = recording.witness.hosts[1:2], None
    hosts = (each for each in recording.trace.header.topology.hosts if each.name in addressee)
    place = next((f"port {each.switch}:{each.port}" for each in hosts), "")
    for step in recording.steps:
        if step.line.do == "host-move" and step.line.host in addressee:
            move = step if place == recording.witness.place else move
            place = f"port {step.line.switch}:{step.line.port}"
    return move


def _missed_news(recording: FailedRun) -> list[tuple[BrokenCall, Mishap]]:
    """Finds the changes behind the announcements that were missed, the likeliest culprit first."""
    hosts = recording.witness.hosts[1:]
    found = []
    for mishap in (each for each in recording.mishaps if each.sort == "missed"):
        since_s = mishap.at_s - recording.grace_s / 2
        earlier = [it for it in reversed(recording.steps) if since_s < it.at_s <= mishap.at_s]
        changes = [each for each in earlier if each.is_change]
        named = [each for each in changes if _is_named(each, mishap)]
        # A key need not name its cause: the routes to a host change when a link fails.
        suspects = changes if any(map(mishap.is_about, hosts)) else named
        blamed = [each for each in suspects if each.number == recording.diagnosis.news_input]
        for news in (*blamed, *(named or changes)[:1]):
            fault = next((each for each in earlier if each.disturbs_calls), news)
            found.append((BrokenCall(fault, news, NewCall.after(mishap)), mishap))

    def likeliness(each: tuple[BrokenCall, Mishap]) -> tuple[bool, ...]:
        (_, news, _), mishap = each
        is_on_the_way = mishap.is_on_the_way(recording.witness)
        is_of_the_harm = recording.is_about_the_harm(news) or news.line.host in hosts
        return is_of_the_harm and is_on_the_way, is_on_the_way, is_of_the_harm

    return sorted(found, key=likeliness, reverse=True)


def _is_named(change: PastInput, mishap: Mishap) -> bool:
    return any(map(mishap.is_about, (change.line.host, *change.switches)))


class _NewsFaults:
    """The ways to lose one piece of news."""

    def __init__(
        self, recording: FailedRun, accident: BrokenCall, missed: list[tuple[BrokenCall, Mishap]]
    ) -> None:
        self._recording, self._accident, self._news = recording, accident, accident.news
        self._traffic = StoreTraffic(recording, accident.call.route)
        self._caller, self._everyone = accident.call.replica, range(recording.target.replicas)
        self._missed = missed
        self._its_mishaps = [mishap for each, mishap in missed if each.news is self._news]

    def in_each_setting(self) -> Iterator[Rewrite]:
        recording, line = self._recording, self._news.line
        was_missed = any(
            it.news is self._news or what.is_about(line.host) for it, what in self._missed
        )
        if recording.store_calls.keys and not was_missed:
            yield from self._other_losses()  # deafness would be a mishap that the recording lacks
            return
        forms = [*self._deaf_followers(), *self._deafness(), *self._other_losses()]
        # Where one replica leads, the other forms hit only by luck, and would mislead the search.
        leading = sum(each.name in ("deaf-leader", "deaf-followers") for each in forms)
        likeliest = forms[: leading or _FORMS_IN_A_SETTING]
        yield from likeliest
        yield from self._deaf_from_a_key()
        if further := self._missed_with_it():
            yield replace(next(self._deafness(further)), name="deaf-throughout")
        for setting in _settings(recording, self._news):
            yield from (_within(recording, setting, each) for each in likeliest)
        yield from forms[len(likeliest) :]

    def _deafness(self, during: Sequence[PastInput] = ()) -> Iterator[Rewrite]:
        recording, traffic, caller = self._recording, self._traffic, self._caller
        lines = [replace(each.plain, id=None) for each in during]
        deaf = traffic.losing(traffic.announcements, caller, during=lines)
        # A replica hears the news only from the store if it gives up the switches that report it.
        switches = dict.fromkeys(each for it in (self._news, *during) for each in it.switches)
        aside = [Line("channel-reset", switch=each, replica=caller) for each in switches]
        is_move = self._news.line.do == "host-move"
        rest_s = round(CALM_IN_GRACES * recording.grace_s, 3) if is_move else recording.moment_s
        bystander = self._form("deaf-bystander", deaf, [*aside, replace(SETTLE, wait_s=rest_s)])
        for office in recording.offices[:1] if recording.has_shares else ():
            yield replace(bystander, name="deaf-leader", part=Part(caller, logged=office))
        all_deaf = traffic.losing(traffic.announcements, *self._everyone, during=lines)
        of_writers = [
            self._form("deaf-replicas", all_deaf),
            self._at_the_harm(self._form("deaf-replica", deaf)),
        ]
        others = [self._at_the_harm(self._form("reset-first", lines, [traffic.reset(caller)]))]
        others *= bool(self._its_mishaps) or self._accident.fault.at_s < self._news.at_s
        for hop in [each for each in recording.witness.path if each.switch not in switches][-1:]:
            if part := recording.as_master_of(hop.switch, caller):
                others.append(replace(bystander, part=part))
        # A writer that loses its answer as well writes again, and everyone hears that.
        is_harm_at_a_writer = recording.has_shares and recording.hurt_switch in switches
        if is_harm_at_a_writer and recording.store_calls.has_answers_behind_announcements:
            of_writers, others = others, of_writers
        yield from (*of_writers, *others)

    def _deaf_followers(self) -> Iterator[Rewrite]:
        """If a follower missed what the leader made of the news, all followers miss that. The
        leader is only kept waiting, since it would write again if it lost its answer.
        """
        recording, traffic, mishaps = self._recording, self._traffic, self._its_mishaps
        for office in recording.offices[:1] if recording.has_shares else ():
            missed = [it for it in mishaps if it.replica != recording.holder_of(office, it.at_s)]
            hosts = recording.witness.hosts[1:] if not self._news.line.host else ()
            for derived in [each for each in missed if any(map(each.is_about, hosts))][:1]:
                lost = self._like_the_missed(derived.family)
                form = self._form("deaf-followers", traffic.losing(lost, *self._everyone[1:]))
                yield replace(form, part=Part(0, logged=office))

    def _deaf_from_a_key(self) -> Iterator[Rewrite]:
        """A switch that comes or goes also moves masterships, and to miss that does another harm.
        So the deafness begins only with a key like those that the recording missed.
        """
        families = dict.fromkeys(each.family for each in reversed(self._its_mishaps))
        line, traffic = self._news.line, self._traffic
        for family in [*families][:2] if line.switch is not None and not line.host else ():
            lost = self._like_the_missed(family)
            yield self._form("deaf-from-a-key", traffic.losing(lost, *self._everyone))

    def _like_the_missed(self, family: str) -> Selector:
        keys = [each.key for each in self._its_mishaps if each.family == family]
        return replace(self._traffic.answers, contains=commonprefix(keys))  # noqa: RUF071

    def _missed_with_it(self) -> list[PastInput]:
        """The links and switches whose failures the same replica missed during the same outage."""
        call, reach_s = self._accident.call, self._recording.moment_s
        together = {
            each.news
            for each, mishap in self._missed
            if mishap.replica == call.replica and abs(mishap.at_s - call.at_s) < reach_s
        }
        down = (each for each in self._recording.down_at_the_end() if each is not self._news)
        return [each for each in down if each in together][-2:]

    def _other_losses(self) -> Iterator[Rewrite]:
        recording, traffic, (fault, news, call) = self._recording, self._traffic, self._accident
        yield self._form("lost-requests", traffic.losing(traffic.requests, *self._everyone))
        if traffic.answers != traffic.announcements:
            yield self._form("lost-answers", traffic.losing(traffic.answers, *self._everyone))
        # The callers give up by themselves, and only on the connections where they await an answer.
        given_up_s = min(call.at_s - news.at_s + recording.moment_s, recording.grace_s / 4)
        if KINDS[fault.line.do].delays and given_up_s > 2 * recording.moment_s:
            held = (Ordering(then=traffic.announcements),)
            late = Line("settle", wait_s=round(given_up_s, 3), orderings=held)
            yield self._form("late-answers", [late])

    def _form(self, name: str, then: list[Line], first: Sequence[Line] = ()) -> Rewrite:
        news = self._news
        # What the failure has caused must be over, or its calls would be the ones that are lost.
        rest = [SETTLE] if news.failure else []
        extras = *before(news.number, *rest, *first), *after(news.number, *then, *self._intrusion())
        plain = Rewrite(name, (news.number,), extras, replaces=self._accident.fault.pair)
        return _within(self._recording, _needed_with(self._recording, news), plain)

    def _intrusion(self) -> list[Line]:
        """A leak needs another host to take the port, before a settle calls that a blackhole."""
        witness, steps = self._recording.witness, self._recording.steps
        if witness.kind != "leak" or self._news.line.host == witness.hosts[-1]:
            return []
        moves = [
            it for it in steps if (it.line.do, it.line.host) == ("host-move", witness.hosts[-1])
        ]
        return [replace(each.plain, id=None) for each in moves[-1:]]

    def _at_the_harm(self, form: Rewrite) -> Rewrite:
        part = self._recording.as_master_of(self._recording.hurt_switch, self._caller)
        return replace(form, part=part, is_at_one_replica=True)


def _needed_with(recording: FailedRun, news: PastInput) -> list[PastInput]:
    """The news, and the inputs that leave what is hurt as it was at the end of the recording."""
    last = next(filter(recording.is_about_the_harm, reversed(recording.steps)), news)
    is_undone = last.failure and recording.is_about_the_harm(news)
    return [*filter(None, (news.failure, news, news.recovery if is_undone else None))]


def _settings(recording: FailedRun, news: PastInput) -> Iterator[list[PastInput]]:
    """Yields further inputs without which the missed news may do no harm."""
    # What was missed may have kept the controller from getting later news right.
    blamed = recording.diagnosis.news_input or 0
    if wrong := [it for it in recording.steps if it.number == blamed > news.number]:
        yield wrong
    # A backup may have missed it. That shows once the backup takes over, with what it knew before.
    later = (it for it in reversed(recording.steps) if it.number > news.number and it.is_at_master)
    if takeover := next((it for it in later if KINDS[it.line.do].cuts_off), None):
        earlier = (it for it in reversed(recording.steps) if it.number < news.number)
        known = next(filter(recording.is_about_the_harm, earlier), None)
        yield [*filter(None, (known and known.failure, known, takeover))]
    # The frame may take its recorded path only while other links are down.
    if recording.witness.path and (down := recording.down_at_the_end()):
        yield down


def _within(recording: FailedRun, steps: list[PastInput], form: Rewrite) -> Rewrite:
    """Adds recorded inputs to a form. The callers must be back before those that follow the news,
    and done with those before it, or the wrong calls would break.
    """
    first, last, numbers = form.inputs[0], form.inputs[-1], numbers_of(steps)
    waiting = [each for each in numbers if each > last] + [first] * (numbers[0] < first)
    waits = (Edge("wait", each, seconds=recording.moment_s) for each in waiting)
    inputs = tuple(sorted({*form.inputs, *numbers}))
    return replace(form, inputs=inputs, edges=(*form.edges, *waits))
