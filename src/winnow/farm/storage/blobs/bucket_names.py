"""The names of the objects in a bucket, which say whose each object is. No I/O.

Several farms may have one bucket and prefix, and the same trace may be submitted to each. So a farm
writes and deletes only objects that bear its own id:

    9f86...0a08.0.farm-4f2a91c3  that farm's copy, of generation 0
    9f86...0a08.0                a copy from or for a release that wrote no ids (upgrading.py)

Any farm may have acknowledged the last sort, so every farm reads it and none deletes it. Two more
endings make empty objects, which are notes about the others:

    ....damaged   the object of that name has once failed its check
    ....deleted   this farm has deleted that generation, and disregards the copies that are left
"""

import re
from collections.abc import Mapping

from msgspec import Struct

from winnow.farm.storage.blobs.sealed import KEY_PATTERN, Key

DAMAGED = ".damaged"
DELETED = ".deleted"

_COPY = re.compile(rf"{KEY_PATTERN.pattern}(?:\.farm-([^.]+))?")


class BucketCopy(Struct, frozen=True):
    name: str
    size_bytes: int
    key: Key
    farm_id: str | None
    was_damaged: bool


def name_of(key: Key, farm_id: str) -> str:
    return f"{key}.farm-{farm_id}"


class BucketContents:
    """Sorts some of a bucket's objects, given with their sizes, as one farm sees them."""

    def __init__(self, sizes: Mapping[str, int], farm_id: str) -> None:
        self.own: list[BucketCopy] = []
        self.shared: list[BucketCopy] = []  # those that bear no id
        self.foreign: list[BucketCopy] = []  # which their farms may delete at any time
        ending = f".farm-{farm_id}{DELETED}"
        deleted = {Key.parse(it.removesuffix(ending)) for it in sizes if it.endswith(ending)}
        deleted_ids = {key.blob_id for key in deleted if key}
        for name, size_bytes in sizes.items():
            if not (found := _COPY.fullmatch(name)):
                continue
            key = Key(found[1], int(found[2]))
            copy = BucketCopy(name, size_bytes, key, found[3], name + DAMAGED in sizes)
            if copy.farm_id == farm_id:
                self.own.append(copy)
            elif copy.farm_id is None and key not in deleted:
                self.shared.append(copy)
            elif copy.farm_id is not None and key.blob_id not in deleted_ids:
                self.foreign.append(copy)

    @property
    def lasting(self) -> list[BucketCopy]:
        """The copies that no other farm deletes."""
        return self.own + self.shared
