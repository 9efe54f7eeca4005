"""Recognizes a stored plan or build that an earlier release has encoded.

Requests are compared by the ids of such blobs, and those change with every new field of a target.
"""

import asyncio
from contextlib import suppress
from functools import cache

import msgspec
from msgspec import Struct
from msgspec.structs import asdict, replace

from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.storage.access.interface import Blobs, DamagedError, NoSuchBlobError
from winnow.trace.hashing import blob_id
from winnow.trace.targets.target import DEFAULT_INVARIANTS, Target


async def holds_the_same(blobs: Blobs, earlier: str, wanted: bytes, shape: type) -> bool:
    """Whether the blobs differ only in their encoding."""
    if earlier == await asyncio.to_thread(blob_id, wanted):
        return True
    with suppress(NoSuchBlobError, DamagedError, msgspec.DecodeError):
        return await asyncio.to_thread(_are_alike, await blobs.get(earlier), wanted, shape)
    return False


def lasting_id_of(value: object) -> str:
    """A hash of these records that stays the same when a release gives them further fields."""
    return blob_id(msgspec.msgpack.encode(_without_defaults(value)))


def _without_defaults(value: object) -> object:
    if isinstance(value, tuple | list):
        return [*map(_without_defaults, value)]
    if isinstance(value, dict):
        return {name: _without_defaults(each) for name, each in value.items()}
    if isinstance(value, Struct):
        defaults, fields = _defaults_of(type(value)), asdict(value).items()
        chosen = {name: each for name, each in fields if each != defaults[name]}
        return value.__struct_config__.tag, _without_defaults(dict(sorted(chosen.items())))
    return value


@cache
def _defaults_of(shape: type[Struct]) -> dict[str, object]:
    return {
        it.name: it.default if it.default_factory is msgspec.NODEFAULT else it.default_factory()
        for it in msgspec.structs.fields(shape)
    }


def _are_alike(earlier: bytes, wanted: bytes, shape: type) -> bool:
    one: Target | CampaignPlan = msgspec.msgpack.decode(earlier, type=shape)
    return msgspec.msgpack.decode(wanted, type=shape) in (one, _with_todays_invariants(one))


def _with_todays_invariants(stored: Target | CampaignPlan) -> Target | CampaignPlan:
    """A stored target whose file lists no invariants has the defaults of its own time."""
    target = stored if isinstance(stored, Target) else stored.target
    if {*target.check.invariants, "exception"} == {*DEFAULT_INVARIANTS}:
        target = replace(target, check=replace(target.check, invariants=DEFAULT_INVARIANTS))
    return target if isinstance(stored, Target) else replace(stored, target=target)
