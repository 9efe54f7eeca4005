"""No candidate that hits in a search fails the correct build, and neither does its export."""

from pathlib import Path

import pytest

from bench.fair_hits.audit import audit_of
from bench.fair_hits.cases import Case

CASES = [
    Case("some-restarts", "blackhole", 1),
    Case("reconnection", "blackhole", 2),
    Case("restart", "function", 3),
    Case("reconnection", "crash", 4),
    Case("return", "never", 5),
    Case("disk", "exception", 6),
    Case("spines", "state", 7),
    Case("spines", "crash", 8),
]


@pytest.mark.parametrize("case", CASES, ids=str)
def test_no_hit_of_a_search_fails_the_correct_build(case: Case, tmp_path: Path) -> None:
    audit = audit_of(case, tmp_path, max_seconds=400)
    assert audit.hits and not audit.blamed
    assert audit.is_good, audit
    assert audit.inputs and audit.inputs <= 4
