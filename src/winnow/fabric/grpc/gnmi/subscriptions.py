"""gNMI's Subscribe: once, by polls, by samples, or on each change."""

from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from winnow.fabric.grpc.calls import CallAnswer, CallId
from winnow.fabric.grpc.gnmi.model import Schema
from winnow.fabric.grpc.gnmi.paths import Leaves, Path, matched_depth, selected, shown, text_of
from winnow.fabric.grpc.gnmi.reading import notification, pattern_in
from winnow.fabric.grpc.status import invalid
from winnow.protocols.grpc_definitions import Proto, gnmi

_SAMPLE = 2  # a mode of subscription. With the others, a change is reported at once
_SHORTEST_INTERVAL_S = 0.1
_SHOWN_VALUES = 8


@dataclass
class _WatchedPath:
    """One path of a subscription."""

    pattern: Path
    is_sampled: bool
    interval_s: float  # between two samples, or two heartbeats
    only_changes: bool  # a sample leaves out what has not changed
    sampled: Leaves  # as they were at the last sample
    due_s: float = inf


class _Subscription(NamedTuple):
    request: Proto  # a SubscriptionList
    watches: list[_WatchedPath]


def _watch_for(pattern: Path, wanted: Proto) -> _WatchedPath:
    is_sampled = wanted.mode == _SAMPLE
    interval_ns = wanted.sample_interval if is_sampled else wanted.heartbeat_interval or inf
    only_changes = wanted.suppress_redundant and not wanted.heartbeat_interval
    return _WatchedPath(
        pattern, is_sampled, max(interval_ns / 1e9, _SHORTEST_INTERVAL_S), only_changes, {}
    )


def _differences(old: Leaves, new: Leaves) -> tuple[Leaves, list[Path]]:
    changed = {path: value for path, value in new.items() if old.get(path) != value}
    return changed, [path for path in old if path not in new]


def _port_states(leaves: Leaves) -> list[tuple[str, str]]:
    """Each port's state and name. Most ports are up, so those that are down come first."""
    states = (
        (str(it).lower(), path) for path, it in leaves.items() if path[-1].name == "oper-status"
    )
    return sorted((state, path[1].keys[0][1].removeprefix("eth")) for state, path in states)


class Subscriptions:
    def __init__(self, time_of_day_ns: Callable[[], int]) -> None:
        self.next_due_s = inf
        self._time_of_day_ns = time_of_day_ns
        self._by_call: dict[CallId, _Subscription] = {}
        self._leaves: Leaves = {}

    def take(
        self, call: CallId, message: Proto, schema: Schema, leaves: Leaves, now_s: float
    ) -> Iterator[CallAnswer]:
        """Acts on a SubscribeRequest. If it raises, the caller must end the call."""
        known, kind = self._by_call.get(call), message.WhichOneof("request")
        if kind == "subscribe" and not known:
            request = message.subscribe
            wanted = request.subscription
            watches = [_watch_for(pattern_in(request, it.path, schema), it) for it in wanted]
            known = self._by_call[call] = _Subscription(request, watches)
        elif not (kind == "poll" and known and known.request.mode == known.request.POLL):
            raise invalid("a call has one subscription, and then polls")
        request, values = known.request, {}
        for watch in known.watches:
            watch.sampled = selected(watch.pattern, leaves)
            watch.due_s = now_s + watch.interval_s if request.mode == request.STREAM else inf
            values.update(watch.sampled)
        self._reschedule()
        if values and not request.updates_only:
            yield self._update("GNMI_SUBSCRIBE_REPLY", "values", request, values, ())
        sync = gnmi.SubscribeResponse(sync_response=True)
        yield CallAnswer("GNMI_SUBSCRIBE_REPLY", sync, "sync", "sync")
        if request.mode == request.ONCE:
            self.end(call)
            yield CallAnswer("GNMI_END")

    def calls_of(self, replica: int) -> list[CallId]:
        return [call for call in self._by_call if call.replica == replica]

    def end(self, call: CallId) -> None:
        if self._by_call.pop(call, None):
            self._reschedule()

    def changes(self, leaves: Leaves) -> Iterator[tuple[CallId, CallAnswer]]:
        """Takes the device's leaves whenever they may have changed."""
        old, self._leaves = self._leaves, leaves
        changed, deleted = _differences(old, leaves) if self._by_call else ({}, [])
        for call, (request, watches) in self._by_call.items():
            is_stream = request.mode == request.STREAM
            patterns = [each.pattern for each in watches if is_stream and not each.is_sampled]
            wanted = {
                path
                for path in (*changed, *deleted)
                if any(matched_depth(each, path) is not None for each in patterns)
            }
            if wanted:
                news = {path: value for path, value in changed.items() if path in wanted}
                gone, ports = [path for path in deleted if path in wanted], _port_states(news)
                name, subtype = ("PORT_STATUS", ports[0][0]) if ports else ("GNMI_UPDATE", None)
                yield call, self._update(name, subtype, request, news, gone)

    def samples(self, leaves: Leaves, now_s: float) -> Iterator[tuple[CallId, CallAnswer]]:
        for call, (request, watches) in self._by_call.items():
            news: Leaves = {}
            gone: list[Path] = []
            for watch in (each for each in watches if each.due_s <= now_s):
                current = selected(watch.pattern, leaves)
                changed, deleted = _differences(watch.sampled, current)
                news |= changed if watch.only_changes else current
                gone += deleted if watch.is_sampled else ()
                watch.sampled, watch.due_s = current, now_s + watch.interval_s
            if news or gone:
                yield call, self._update("GNMI_SAMPLE", None, request, news, gone)
        self._reschedule()

    def _reschedule(self) -> None:
        watches = (watch for each in self._by_call.values() for watch in each.watches)
        self.next_due_s = min((watch.due_s for watch in watches), default=inf)

    def _update(
        self, name: str, subtype: str | None, request: Proto, news: Leaves, gone: Collection[Path]
    ) -> CallAnswer:
        update = notification(request, news, gone, self._time_of_day_ns())
        words = [f"port {port} {state}" for state, port in _port_states(news)]
        if not words:
            words = [
                f"{text_of(path)}={shown(news[path])}" for path in [*news][: _SHOWN_VALUES + 1]
            ]
            words += [f"{len(gone)} deleted"] if gone else []
        text = ", ".join(words[:_SHOWN_VALUES] + ["..."] * (len(words) > _SHOWN_VALUES))
        return CallAnswer(name, gnmi.SubscribeResponse(update=update), subtype, text)
