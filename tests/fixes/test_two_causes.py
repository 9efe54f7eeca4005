"""An original that ends in two bugs at once, and a build that mends one of them."""

from collections.abc import Sequence

import pytest
from msgspec.structs import replace

from tests.minimize.test_certificate import CLAIM, LOGS
from tests.report.examples import trace_of
from tests.trace.test_sameness import DEAD_LINK, FIRST, lost, showing
from winnow.fixes.checking import Assurance
from winnow.fixes.clearing import check_build
from winnow.fixes.replaying import FailingTrace, ReplayOrder, original_of
from winnow.minimize.certificate import build_result
from winnow.replay.attempt import Attempt
from winnow.trace.file import encode_trace
from winnow.trace.violation import Violation


def _ending_in(violation: Violation, run_id: str = "run") -> bytes:
    trace = trace_of()
    summary = replace(trace.summary, violation=violation)
    return encode_trace(
        replace(trace, header=replace(trace.header, run_id=run_id), summary=summary)
    )


@pytest.mark.parametrize(
    ("left", "verdict"),
    [
        (showing(DEAD_LINK), "fixed"),
        (showing(DEAD_LINK, lost("drop-entry", "switch 9", "h9")), "inconclusive"),
        (replace(showing(DEAD_LINK), after_input=3), "inconclusive"),  # it cut the replay short
    ],
)
def test_the_second_bug_may_remain_but_nothing_else(left: Violation, verdict: str) -> None:
    minimal = FailingTrace("minimal trace", _ending_in(showing(FIRST)))
    original = FailingTrace("original", _ending_in(showing(FIRST, DEAD_LINK)))

    class Site:
        at_once = 1

        def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
            return [
                Attempt("reproduced", "")
                if order.is_control
                else Attempt("missed", "", violation=left if order.trace is original else None)
                for order in orders
            ]

    build = minimal.cover.header.target
    assert check_build([minimal, original], build, Site(), Assurance()).verdict == verdict


def test_the_original_follows_the_cause_that_the_search_chose() -> None:
    result = FailingTrace("result", build_result(CLAIM, LOGS))
    for run_id, followed in (
        (CLAIM.original.run_id, CLAIM.original.violation),
        ("", showing(FIRST)),
    ):
        original = original_of(result, _ending_in(showing(FIRST), run_id))
        assert original.cover.summary.violation == followed
