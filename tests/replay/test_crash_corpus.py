"""Whether a replay has the recorded crash, for each kind of log that has misled Winnow once."""

import pytest

from bench.crash_corpus import CASES, by_winnow

OPEN = {
    "a complaint after a caught stack": "it reads like steady chatter after a stack",
    "an error after a caught stack": "it reads like an error of the shutdown",
    "an input during the shutdown": "it reads like a line from before the last inputs",
    "complaints marked INFO": "they read like the last inputs' own INFO lines",
    "a rare complaint before an unknown farewell": "it reads like a remark before a complaint",
}


@pytest.mark.parametrize(
    "name",
    [
        pytest.param(it, marks=pytest.mark.xfail(it in OPEN, reason=OPEN.get(it, ""), strict=True))
        for it in CASES
    ],
)
def test_a_replay_is_a_hit_only_if_its_crash_is_the_recorded_one(name: str) -> None:
    assert by_winnow(CASES[name]) == CASES[name].is_same
