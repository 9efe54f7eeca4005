"""What luck can and cannot do to the result of a planted bug."""

import pytest

from bench.searching.random_bugs import flaws_of
from tests.minimize.planted import Bug, Run


def test_a_rare_bug_is_not_certified_by_giving_one_trace_after_another_its_batch() -> None:
    bug = Bug(10, (frozenset([2, 7]),), rate=0.3)
    results = [Run(bug, seed).until().ledger.best for seed in range(500, 560)]
    assert sum(map(bool, results)) <= len(results) / 6  # the chance that one batch passes


@pytest.mark.xfail(reason="too few replays tell", raises=AssertionError, strict=True)
def test_the_result_of_a_rare_bug_has_no_needless_input() -> None:
    assert not any("a needless input" in flaws_of(seed)[1] for seed in (89009, 89265))


@pytest.mark.xfail(reason="too few replays tell", raises=AssertionError, strict=True)
def test_a_result_does_not_repeat_if_two_slight_cures_would_make_it_dependable() -> None:
    assert "dependable bugs whose result repeats" not in flaws_of(89029)[1]
