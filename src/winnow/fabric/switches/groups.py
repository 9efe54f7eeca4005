"""A switch's groups: how a GROUP_MOD changes them, and which of a group's buckets a frame takes."""

from bisect import bisect_right
from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate
from struct import Struct as Layout
from zlib import crc32

from winnow.fabric.openflow import wire
from winnow.fabric.openflow.actions import GROUP, Action, arguments_of, as_action_set, parse_actions
from winnow.fabric.openflow.wire import GROUP_ANY, PORT_ANY, Error, RefusalError
from winnow.fabric.switches.ports import Counters, Port

GROUP_MOD = Layout("!8xHBxI")
GROUP_ADD, GROUP_MODIFY, GROUP_DELETE = range(3)
ALL, SELECT, INDIRECT, FAST_FAILOVER = range(4)

MAX_GROUPS = 4096
MAX_BUCKETS = 1024
MAX_CHAIN = 32
_BUCKET = Layout("!HHII4x")
_LONGEST_BUCKETS_BYTES = 65000  # so that any group fits in one statistics reply


class Bucket(Counters, gc=False):
    weight: int
    watch_port: int
    watch_group: int
    actions: tuple[Action, ...]  # an action set, in its order


class Group(Counters, gc=False):
    id: int
    type: int
    buckets: tuple[Bucket, ...]
    wire: bytes  # the buckets as the controller wrote them
    added_s: float

    def forwards_to(self) -> set[int]:
        return {group for bucket in self.buckets for group in arguments_of(bucket.actions, GROUP)}

    @property
    def watches(self) -> bool:
        """Whether a frame takes only buckets whose watched port or group is live."""
        return self.type in (SELECT, FAST_FAILOVER)


def parse_buckets(data: bytes) -> tuple[Bucket, ...]:
    buckets = []
    offset = 0
    while offset < len(data):
        length = int.from_bytes(data[offset : offset + 2])
        if length < _BUCKET.size or offset + length > len(data):
            raise RefusalError(Error.GROUP_BAD_BUCKET, "a bucket has an impossible length")
        _, weight, watch_port, watch_group = _BUCKET.unpack_from(data, offset)
        actions = parse_actions(data[offset + _BUCKET.size : offset + length])
        buckets.append(Bucket(weight, watch_port, watch_group, as_action_set(actions)))
        offset += length
    if len(buckets) > MAX_BUCKETS or len(data) > _LONGEST_BUCKETS_BYTES:
        raise RefusalError(Error.GROUP_OUT_OF_BUCKETS, "the group has too many buckets")
    return tuple(buckets)


class Groups:
    def __init__(self, switch: int, ports: Mapping[int, Port]) -> None:
        self.by_id: dict[int, Group] = {}
        self._switch = switch
        self._ports = ports

    def require(self, group_ids: Iterable[int]) -> None:
        for group_id in group_ids:
            if group_id not in self.by_id:
                raise RefusalError(Error.ACTION_BAD_OUT_GROUP, "an action names a missing group")

    def put(self, group: Group, is_new: bool) -> bool:
        """Adds a new group, or modifies an existing one. Returns whether anything changed."""
        self._check(group)
        old = self.by_id.get(group.id)
        if is_new != (old is None):
            raise RefusalError(Error.GROUP_EXISTS if is_new else Error.GROUP_UNKNOWN)
        if old is None:  # a new group can close no loop, since nothing forwards to it yet
            if len(self.by_id) >= MAX_GROUPS:
                raise RefusalError(Error.GROUP_OUT_OF_GROUPS, f"a switch holds {MAX_GROUPS} groups")
            self.by_id[group.id] = group
        elif self._leads_back_to_itself(group):
            raise RefusalError(Error.GROUP_LOOP, "groups would forward to each other in a loop")
        elif (old.type, old.wire) == (group.type, group.wire):
            return False
        else:
            old.type, old.buckets, old.wire = group.type, group.buckets, group.wire
        return True

    def delete(self, group_id: int) -> set[int]:
        """Deletes one group, or all of them for GROUP_ALL. Returns the numbers of those deleted."""
        if wire.GROUP_MAX < group_id != wire.GROUP_ALL:
            raise RefusalError(Error.GROUP_INVALID, "the group's number is a reserved one")
        if any(group_id in group.forwards_to() for group in self.by_id.values()):
            raise RefusalError(Error.GROUP_CHAINED)
        named = [each for each in self.by_id if group_id in (each, wire.GROUP_ALL)]
        return {self.by_id.pop(each).id for each in named}

    def buckets_for(self, group: Group) -> Sequence[Bucket]:
        """Those that get a copy, or for a select group those of which one does."""
        if not group.watches:
            return group.buckets
        known: dict[int, bool] = {}
        live = [bucket for bucket in group.buckets if self._bucket_is_live(bucket, known, 0)]
        return live[:1] if group.type == FAST_FAILOVER else [it for it in live if it.weight]

    def hashed_to(self, buckets: Sequence[Bucket], headers: int) -> int:
        """The place of the bucket that a select group gives a flow to, the same in every run."""
        weights = [bucket.weight for bucket in buckets]
        ticket = crc32(b"%x:%x" % (self._switch, headers)) % sum(weights)
        return bisect_right(list(accumulate(weights)), ticket)

    def _bucket_is_live(self, bucket: Bucket, known: dict[int, bool], depth: int) -> bool:
        if bucket.watch_port == PORT_ANY:
            if bucket.watch_group == GROUP_ANY:
                return True
        elif (port := self._ports.get(bucket.watch_port)) is not None and port.is_live:
            return True
        group = self.by_id.get(bucket.watch_group)
        if group is None or depth >= MAX_CHAIN:
            return False
        if group.id not in known:
            known[group.id] = False
            known[group.id] = any(
                not group.watches or self._bucket_is_live(inner, known, depth + 1)
                for inner in group.buckets
            )
        return known[group.id]

    def _check(self, group: Group) -> None:
        if group.id > wire.GROUP_MAX:
            raise RefusalError(Error.GROUP_INVALID, "the group's number is a reserved one")
        if group.type > FAST_FAILOVER:
            raise RefusalError(Error.GROUP_BAD_TYPE, f"there is no group type {group.type}")
        if group.type == INDIRECT and len(group.buckets) != 1:
            raise RefusalError(Error.GROUP_INVALID, "an indirect group needs exactly one bucket")
        if group.type != SELECT and any(bucket.weight for bucket in group.buckets):
            raise RefusalError(Error.GROUP_INVALID, "only a select group's buckets have weights")
        watching = [
            (it.watch_port, it.watch_group) != (PORT_ANY, GROUP_ANY) for it in group.buckets
        ]
        if not group.watches and any(watching):
            warning = "only the buckets of select and fast-failover groups watch; use ANY"
            raise RefusalError(Error.GROUP_WATCH_UNSUPPORTED, warning)
        if group.type == FAST_FAILOVER and not all(watching):
            raise RefusalError(Error.GROUP_BAD_WATCH, "a fast-failover bucket watches nothing")
        self.require(group.forwards_to())

    def _leads_back_to_itself(self, group: Group) -> bool:
        reached: set[int] = set()
        fresh = group.forwards_to()
        while fresh and group.id not in fresh:
            reached |= fresh
            fresh = {
                onward for each in fresh for onward in self.by_id[each].forwards_to()
            } - reached
        return bool(fresh)
