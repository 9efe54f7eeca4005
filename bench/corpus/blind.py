"""A bug whose cause nothing in the trace points to, so that a search can only find it by trying.

It is patched into Kestrel. The leader keeps a hash table of the links that have ever failed. A
bucket holds three, and the failure of a link that finds no room is ignored. So the cause is four
failures, of links that have only their hash in common. The first three are mended at once.
"""

import zlib
from collections import defaultdict

from msgspec.structs import replace

from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

NAME = "crowded-bucket"
ROOM = 3
Link = tuple[int, int]

_RETURN = "        return {link_key(link): conditions[link] for link in self._in_flight}\n"
_PATCH = """\
        changes = {{link_key(link): conditions[link] for link in self._in_flight}}
        for link in sorted(link for link in self._in_flight if conditions[link] == "down"):
            name = f"{{link[0]}}-{{link[1]}}"
            key = f"failed/{{zlib.crc32(name.encode() * 2, {salt}) % {buckets}}}"
            bucket = changes.get(key) or store.values.get(key, [])
            if name not in bucket and len(bucket) < {room}:
                changes[key] = [*bucket, name]
            elif name not in bucket:
                del changes[link_key(link)]
        return changes
"""


def _count_of_buckets(topology: Topology) -> int:
    return 4 * len(topology.links) // 3 | 1


def crowded_buckets(topology: Topology, salt: int) -> list[list[Link]]:
    """Those to which more links belong than they have room for."""
    buckets: dict[int, list[Link]] = defaultdict(list)
    for link in topology.links:
        one, other = sorted((link.a, link.b))
        digest = zlib.crc32(f"{one}-{other}".encode() * 2, salt)
        buckets[digest % _count_of_buckets(topology)].append((one, other))
    return [links for links in buckets.values() if len(links) > ROOM]


def with_the_bug(kestrel: Target, topology: Topology, salt: int) -> Target:
    patch = _PATCH.format(salt=salt, buckets=_count_of_buckets(topology), room=ROOM)
    (links,) = (file for file in kestrel.files if file.path.endswith("links.py"))
    source = links.content.decode()
    assert _RETURN in source
    source = source.replace(_RETURN, patch).replace("import time\n", "import time\nimport zlib\n")
    patched = replace(links, content=source.encode())
    return replace(
        kestrel, files=tuple(patched if each is links else each for each in kestrel.files)
    )
