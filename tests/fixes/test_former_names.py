"""Which fixed bugs of another name are tried on a controller that may have been renamed."""

from collections.abc import Sequence

import pytest
from msgspec.structs import replace

from winnow.farm.rechecks.former_names import order_under_its_name, report_if_back
from winnow.fixes.replaying import FailingTrace, ReplayOrder
from winnow.replay.attempt import Attempt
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
        are_sound = (each.build and each.build.label == "sound" for each in orders)
        return [Attempt("missed" if each else "reproduced", "") for each in are_sound]


def is_tried(invariant: str, build: Target, earlier: Target | None = None) -> bool:
    """Whether a build that has the bug is held to it."""
    header = Header("abc", "fuzz", 1.5, compiled("ctl"), generate("ring:3"))
    summary = Summary(0, 0, 2.0, 0.5, 0.01, Violation(invariant, (Witness("kind", "place", ""),)))
    trace = FailingTrace("result", encode_trace(Trace(header, [], summary)))
    order = order_under_its_name(trace, build)
    return bool(order and report_if_back(order, FailsUnlessSound(), lambda: earlier))


def test_no_controller_is_blamed_for_breaking_the_policy_of_another() -> None:
    assert is_tried("isolation", compiled("acme"))
    assert not is_tried("isolation", replace(compiled("acme"), check=Check(("crash", "loop"))))


def test_a_crash_is_tried_whatever_the_arguments_are() -> None:
    assert is_tried("crash", compiled("acme", "--verbose"))
    assert not is_tried("crash", replace(compiled("acme"), replicas=3))


def test_a_second_controller_is_not_held_to_what_it_has_always_done() -> None:
    second = compiled("acme", "--verbose")
    assert not is_tried("isolation", second, earlier=second)


_LIKE_ANOTHER = pytest.mark.xfail(reason="it looks exactly like a second controller", strict=True)


@pytest.mark.parametrize("earlier", ["sound", pytest.param("has it too", marks=_LIKE_ANOTHER)])
def test_and_so_is_another_violation_if_the_arguments_have_changed_with_the_name(
    earlier: str,
) -> None:
    build = compiled("acme", "--verbose")
    assert is_tried("blackhole", build, replace(build, label=earlier))
