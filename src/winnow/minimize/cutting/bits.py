"""Sets of small numbers, as the bits of one integer.

A search compares every trial with its lead in every plan. As a frozenset, 2,000 inputs take 130 kB
and some 20 µs to compare; here they take 300 bytes and 0.1 µs.
"""

from collections.abc import Iterator, Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray

Indices = NDArray[np.intp]

# Up to this many, a loop is quicker than NumPy.
_FEW = 24


class Bits:
    __slots__ = ("mask",)

    def __init__(self, mask: int = 0) -> None:
        self.mask = mask

    @classmethod
    def of(cls, numbers: Sequence[int] | Indices) -> "Bits":
        if len(numbers) <= _FEW:
            mask = 0
            for number in numbers.tolist() if isinstance(numbers, np.ndarray) else numbers:
                mask |= 1 << number
            return cls(mask)
        if not isinstance(numbers, np.ndarray):
            numbers = np.fromiter(numbers, np.intp, len(numbers))
        packed = np.packbits(np.bincount(numbers).astype(np.bool_), bitorder="little")
        return cls(int.from_bytes(packed.tobytes(), "little"))

    def indices(self) -> Indices:
        data = self.mask.to_bytes((self.mask.bit_length() + 7) // 8, "little")
        flags = np.unpackbits(np.frombuffer(data, np.uint8), bitorder="little")
        return flags.view(np.bool_).nonzero()[0]

    def sorted(self) -> tuple[int, ...]:
        if len(self) <= _FEW:
            numbers, rest = [], self.mask
            while rest:
                numbers.append(rest.bit_length() - 1)
                rest ^= 1 << numbers[-1]
            return tuple(reversed(numbers))
        shared = _numbers_below(1 << self.mask.bit_length().bit_length())
        return tuple(shared[self.indices()].tolist())

    def __iter__(self) -> Iterator[int]:
        return iter(self.sorted())

    def __len__(self) -> int:
        return self.mask.bit_count()

    def __contains__(self, number: int) -> bool:
        return number >= 0 and bool(self.mask >> number & 1)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Bits) and self.mask == other.mask

    def __hash__(self) -> int:
        return hash(self.mask)

    def __le__(self, other: "Bits") -> bool:
        return self.mask & other.mask == self.mask

    def __ge__(self, other: "Bits") -> bool:
        return self.mask & other.mask == other.mask

    def __or__(self, other: "Bits") -> "Bits":
        return Bits(self.mask | other.mask)

    def __sub__(self, other: "Bits") -> "Bits":
        return Bits(self.mask & ~other.mask)


@cache
def _numbers_below(limit: int) -> NDArray[np.object_]:
    """A tuple of these takes a fifth of the memory of one with integers of its own."""
    return np.arange(limit).astype(object)
