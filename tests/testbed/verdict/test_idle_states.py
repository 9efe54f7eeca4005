"""An invariant over states counts as having judged only if its values could have broken it."""

from typing import Literal

import pytest

from winnow.testbed.judge.states import StateInvariant
from winnow.testbed.system.addresses import ProcessId
from winnow.trace.targets.declarations import DeclaredInvariant


@pytest.mark.parametrize(
    ("must", "roles", "has_judged"),
    [
        ("agree", ["leader"], False),
        ("agree", ["leader", "leader"], True),
        ("differ", ["Leader", "Leader"], False),
        ("differ", ["leader", "follower"], True),
    ],
)
def test_an_invariant_over_states_has_judged_only_if_it_had_something_to_compare(
    must: Literal["agree", "differ"], roles: list[str], has_judged: bool
) -> None:
    declared = DeclaredInvariant("one", state="role", must=must, where={"role": "leader"})
    invariant = StateInvariant(declared)
    for replica, role in enumerate(roles):
        invariant.note(ProcessId(replica, "controller"), (("role", role),))
    assert invariant.has_judged == has_judged
