"""A set of millions of short hashes, in a tenth of the memory that Python's own would take."""

from collections import defaultdict
from collections.abc import Iterable

DIGEST_BYTES = 8
_BUCKETS = 2**14


class DigestSet:
    """It looks only at the first DIGEST_BYTES of each member, which must be as good as random."""

    def __init__(self) -> None:
        self._buckets: dict[int, bytearray] = defaultdict(bytearray)

    def update(self, digests: Iterable[bytes]) -> None:
        for digest in digests:
            self._bucket_of(digest).extend(digest[:DIGEST_BYTES])

    def __contains__(self, digest: bytes) -> bool:
        return digest[:DIGEST_BYTES] in self._bucket_of(digest)

    def _bucket_of(self, digest: bytes) -> bytearray:
        return self._buckets[int.from_bytes(digest[:2]) % _BUCKETS]
