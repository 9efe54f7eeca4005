import random

import pytest

from winnow.minimize.cutting.bits import Bits


@pytest.mark.parametrize("size", [0, 1, 24, 25, 2000])
def test_bits_behave_as_sets_do(size: int) -> None:
    chance = random.Random(size)
    one, other = (set(chance.sample(range(3000), size)) for _ in range(2))
    bits, other_bits = Bits.of(list(one)), Bits.of(list(other))
    assert bits.sorted() == tuple(sorted(one)) == tuple(bits.indices())
    assert Bits.of(bits.indices()) == bits
    assert len(bits) == size
    assert [number for number in range(-1, 3001) if number in bits] == sorted(one)
    assert set(bits | other_bits) == one | other
    assert set(bits - other_bits) == one - other
    assert bits - other_bits <= bits <= bits | other_bits
    assert (bits >= other_bits) == (one >= other)
