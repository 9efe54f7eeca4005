"""Which fixed bugs of another name are tried on a controller that may have been renamed."""

import pytest
from msgspec.structs import replace

from winnow.farm.rechecks.former_names import order_under_its_name
from winnow.fixes.replaying import FailingTrace
from winnow.trace.events import Header, Summary, Trace
from winnow.trace.file import encode_trace
from winnow.trace.targets.target import Check, Target, TargetFile
from winnow.trace.topologies.generators import generate
from winnow.trace.violation import Violation, Witness


def compiled(name: str, *arguments: str) -> Target:
    program = TargetFile(name, b"\0" + name.encode(), executable=True)
    return Target(name, (f"{{here}}/{name}", "{openflow_port}", *arguments), files=(program,))


def is_tried(invariant: str, build: Target) -> bool:
    header = Header("abc", "fuzz", 1.5, compiled("ctl"), generate("ring:3"))
    summary = Summary(0, 0, 2.0, 0.5, 0.01, Violation(invariant, (Witness("kind", "place", ""),)))
    trace = FailingTrace("result", encode_trace(Trace(header, [], summary)))
    return order_under_its_name(trace, build) is not None


def test_no_controller_is_blamed_for_breaking_the_policy_of_another() -> None:
    assert is_tried("isolation", compiled("acme"))
    assert not is_tried("isolation", replace(compiled("acme"), check=Check(("crash", "loop"))))


def test_a_crash_is_tried_whatever_the_arguments_are() -> None:
    assert is_tried("crash", compiled("acme", "--verbose"))
    assert not is_tried("crash", replace(compiled("acme"), replicas=3))


@pytest.mark.xfail(reason="it looks exactly like a second controller", strict=True)
def test_and_so_is_another_violation_if_the_arguments_have_changed_with_the_name() -> None:
    assert is_tried("blackhole", compiled("acme", "--verbose"))
