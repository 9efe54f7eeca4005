"""Which fixed bugs of another name are tried on a controller that may have been renamed."""

from collections.abc import Sequence

import pytest
from msgspec.structs import replace

from winnow.farm.rechecks.former_names import order_under_its_name, report_if_back
from winnow.fixes.replaying import FailingTrace, ReplayOrder
from winnow.replay.attempt import Attempt
from winnow.replay.both_ways import as_counted
from winnow.testbed.options import Way
from winnow.trace.events import Header, Summary, Trace
from winnow.trace.file import encode_trace
from winnow.trace.targets.target import Check, Target, TargetFile
from winnow.trace.topologies.generators import generate
from winnow.trace.violation import Violation, Witness


def compiled(name: str, *arguments: str) -> Target:
    program = TargetFile(name, b"\0" + name.encode(), executable=True)
    return Target(name, (f"{{here}}/{name}", "{openflow_port}", *arguments), files=(program,))


class FailsUnlessSound:
    at_once = 1

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        hit = Attempt("reproduced", "", violation=Violation("isolation", ()))
        by_label = {
            "sound": Attempt("missed", ""),
            "hides it": as_counted(hit, Way(is_unlike_its_own=True)),
        }
        return [by_label.get(each.build.label or "", hit) for each in orders if each.build]


def is_tried(invariant: str, build: Target, earlier: Target | None = None) -> bool:
    """Whether a build that has the bug is held to it."""
    return verdict_on(invariant, build, earlier) == "still-there"


def verdict_on(invariant: str, build: Target, earlier: Target | None) -> str | None:
    header = Header("abc", "fuzz", 1.5, compiled("ctl"), generate("ring:3"))
    summary = Summary(0, 0, 2.0, 0.5, 0.01, Violation(invariant, (Witness("kind", "place", ""),)))
    trace = FailingTrace("result", encode_trace(Trace(header, [], summary)))
    order = order_under_its_name(trace, build)
    report = order and report_if_back(order, FailsUnlessSound(), lambda: earlier)
    return report.verdict if report else None


def test_no_controller_is_blamed_for_breaking_the_policy_of_another() -> None:
    assert is_tried("isolation", compiled("acme"))
    assert not is_tried("isolation", replace(compiled("acme"), check=Check(("crash", "loop"))))


def test_a_crash_is_tried_whatever_the_arguments_are() -> None:
    assert is_tried("crash", compiled("acme", "--verbose"))
    assert not is_tried("crash", replace(compiled("acme"), replicas=3))


def test_a_second_controller_is_not_held_to_what_it_has_always_done() -> None:
    second = compiled("acme", "--verbose")
    assert not is_tried("isolation", second, earlier=second)


@pytest.mark.parametrize(
    ("arguments", "earlier", "verdict"),
    [
        ((), "hides it", "inconclusive"),
        (("--verbose",), "sound", "inconclusive"),
        (("--verbose",), "hides it", None),
    ],
)
def test_a_bug_that_shows_only_with_the_recorded_handling_is_not_passed(
    arguments: tuple[str, ...], earlier: str, verdict: str | None
) -> None:
    build = replace(compiled("acme", *arguments), label="hides it")
    assert verdict_on("isolation", build, replace(build, label=earlier)) == verdict


_LIKE_ANOTHER = pytest.mark.xfail(reason="it looks exactly like a second controller", strict=True)


@pytest.mark.parametrize("earlier", ["sound", pytest.param("has it too", marks=_LIKE_ANOTHER)])
def test_and_so_is_another_violation_if_the_arguments_have_changed_with_the_name(
    earlier: str,
) -> None:
    build = compiled("acme", "--verbose")
    assert is_tried("blackhole", build, replace(build, label=earlier))
