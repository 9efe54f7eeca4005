"""The group table: what group-mods do to it, and which buckets a frame takes."""

from collections.abc import Iterable, Mapping
from struct import Struct as Layout
from zlib import crc32

from msgspec import Struct

from winnow.fabric.openflow.actions import GROUP, Action, arguments_of, as_action_set, parse_actions
from winnow.fabric.openflow.wire import (
    GROUP_ALL,
    GROUP_ANY,
    GROUP_MAX,
    PORT_ANY,
    Error,
    RefusalError,
)
from winnow.fabric.switches.ports import Port

GROUP_MOD = Layout("!8xHBxI")
GROUP_ADD, GROUP_MODIFY, GROUP_DELETE = range(3)
ALL, SELECT, INDIRECT, FAST_FAILOVER = range(4)

MAX_GROUPS = 4096
MAX_BUCKETS = 1024
MAX_CHAIN = 32
_BUCKET = Layout("!HHII4x")
_LONGEST_BUCKETS_BYTES = 65000  # so that any group fits in one statistics reply


class Bucket(Struct, gc=False):
    weight: int
    watch_port: int
    watch_group: int
    actions: tuple[Action, ...]  # an action set, in its order
    packet_count: int = 0
    byte_count: int = 0


class Group(Struct, gc=False):
    id: int
    type: int
    buckets: tuple[Bucket, ...]
    wire: bytes  # the buckets as the controller wrote them
    added_s: float
    packet_count: int = 0
    byte_count: int = 0

    def forwards_to(self) -> set[int]:
        return {group for bucket in self.buckets for group in arguments_of(bucket.actions, GROUP)}

    @property
    def watches(self) -> bool:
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
        if any(group_id not in self.by_id for group_id in group_ids):
            raise RefusalError(Error.ACTION_BAD_OUT_GROUP, "an action names a missing group")

    def add(self, group: Group) -> None:
        self._check(group)
        if group.id in self.by_id:
            raise RefusalError(Error.GROUP_EXISTS)
        if len(self.by_id) >= MAX_GROUPS:
            raise RefusalError(Error.GROUP_OUT_OF_GROUPS, f"a switch holds {MAX_GROUPS} groups")
        self.by_id[group.id] = group

    def modify(self, group: Group) -> bool:
        """Returns whether the group is now any different."""
        self._check(group)
        old = self.by_id.get(group.id)
        if old is None:
            raise RefusalError(Error.GROUP_UNKNOWN)
        # Adding a group can close no loop, since nothing forwards to it yet.
        if self._leads_back_to_itself(group):
            raise RefusalError(Error.GROUP_LOOP, "groups would forward to each other in a loop")
        if (old.type, old.wire) == (group.type, group.wire):
            return False
        old.type, old.buckets, old.wire = group.type, group.buckets, group.wire
        return True

    def delete(self, group_id: int) -> set[int]:
        """Returns the groups that went."""
        if group_id == GROUP_ALL:
            deleted = set(self.by_id)
            self.by_id.clear()
            return deleted
        if group_id > GROUP_MAX:
            raise RefusalError(Error.GROUP_INVALID, "the group's number is a reserved one")
        if any(group_id in group.forwards_to() for group in self.by_id.values()):
            raise RefusalError(Error.GROUP_CHAINED)
        return {group_id} if self.by_id.pop(group_id, None) else set()

    def buckets_for(self, group: Group, headers: int) -> tuple[Bucket, ...]:
        if not group.watches:
            return group.buckets
        known: dict[int, bool] = {}
        live = [bucket for bucket in group.buckets if self._bucket_is_live(bucket, known, 0)]
        if group.type == FAST_FAILOVER or len(live) < 2:
            return tuple(live[:1])
        # A hash of the headers, so that one flow keeps to one path in every run.
        weights = [bucket.weight for bucket in live]
        if not any(weights):
            weights = [1] * len(live)
        ticket = crc32(b"%x:%x" % (self._switch, headers)) % sum(weights)
        for bucket, weight in zip(live, weights, strict=True):
            ticket -= weight
            if ticket < 0:
                return (bucket,)
        raise AssertionError("a ticket is below the sum of the weights")

    def _bucket_is_live(self, bucket: Bucket, known: dict[int, bool], depth: int) -> bool:
        # Port 0 does not exist. Libraries put it, with group 0, in buckets that watch nothing.
        if bucket.watch_port in (PORT_ANY, 0):
            if bucket.watch_group == GROUP_ANY or (bucket.watch_port, bucket.watch_group) == (0, 0):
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
        if group.id > GROUP_MAX:
            raise RefusalError(Error.GROUP_INVALID, "the group's number is a reserved one")
        if group.type > FAST_FAILOVER:
            raise RefusalError(Error.GROUP_BAD_TYPE, f"there is no group type {group.type}")
        if group.type == INDIRECT and len(group.buckets) != 1:
            raise RefusalError(Error.GROUP_INVALID, "an indirect group needs exactly one bucket")
        if group.type == FAST_FAILOVER and any(
            (bucket.watch_port, bucket.watch_group) == (PORT_ANY, GROUP_ANY)
            for bucket in group.buckets
        ):
            raise RefusalError(Error.GROUP_BAD_WATCH, "a fast-failover bucket watches nothing")
        self.require(group.forwards_to())

    def _leads_back_to_itself(self, group: Group) -> bool:
        reached = group.forwards_to()
        pending = list(reached)
        while pending and group.id not in reached:
            following = self.by_id.get(pending.pop())
            if following is not None:
                fresh = following.forwards_to() - reached
                reached |= fresh
                pending += fresh
        return group.id in reached
