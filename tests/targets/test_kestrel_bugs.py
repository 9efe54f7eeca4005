"""Each planted bug fires on its trigger, and on nothing less."""

import msgspec
import pytest

from bench.corpus import BUGS, trigger
from bench.corpus.kestrel import FOLDER
from bench.corpus.trials import (
    Trial,
    each_less_one_input,
    run_trial,
    settled_between_inputs,
    with_the_handshake_held,
)
from winnow.trace.scenarios.lines import Line
from winnow.trace.scenarios.scenario import load_scenario
from winnow.trace.targets.target import DEFAULT_INVARIANTS
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

TOPOLOGY = load_topology("leaf-spine:16")
CLEAN = Trial(None, set())
RACES = [name for name, bug in BUGS.items() if bug.is_race]


def published_trigger(bug: str) -> list[Line]:
    return load_scenario(FOLDER / "triggers" / f"{bug}.jsonl", TOPOLOGY, 3)


@pytest.mark.parametrize("bug", BUGS)
def test_a_trigger_breaks_its_invariant_and_is_noted(bug: str) -> None:
    """Races are lost now and then, so a clean run is tried again. bench.triggers has the rates."""
    tries = 12 if BUGS[bug].is_flaky else 4 if BUGS[bug].is_race else 1
    lines = published_trigger(bug)
    if bug == "half-handshake":  # on a busy machine, the bare trigger loses most of its races
        lines, tries = with_the_handshake_held(lines), 1
    trials = (run_trial([bug], TOPOLOGY, lines) for _ in range(tries))
    first_unclean = next((trial for trial in trials if trial != CLEAN), CLEAN)
    assert first_unclean == Trial(BUGS[bug].invariant, {bug})


@pytest.mark.parametrize("bug", BUGS)
def test_a_trigger_less_any_one_input_does_nothing(bug: str) -> None:
    lines = [
        # An aim whose mark has been left out need not wait for the whole of grace.
        msgspec.structs.replace(line, within_s=0.8) if line.after else line
        for line in published_trigger(bug)
    ]
    for scenario in each_less_one_input(lines):
        assert run_trial([bug], TOPOLOGY, scenario) == CLEAN, scenario


@pytest.mark.parametrize("bug", BUGS)
def test_a_trigger_sets_off_none_of_the_other_bugs(bug: str) -> None:
    assert run_trial(set(BUGS) - {bug}, TOPOLOGY, published_trigger(bug)) == CLEAN


@pytest.mark.parametrize("bug", RACES)
def test_a_race_does_not_fire_if_the_network_settles_between_inputs(bug: str) -> None:
    assert run_trial([bug], TOPOLOGY, settled_between_inputs(published_trigger(bug))) == CLEAN


@pytest.mark.parametrize("bug", BUGS)
def test_the_published_trigger_is_the_one_in_the_corpus(bug: str) -> None:
    lines = published_trigger(bug)
    assert lines == trigger(bug, TOPOLOGY)
    assert sum(line.do != "settle" for line in lines) == BUGS[bug].minimum_inputs


def test_between_them_the_bugs_break_every_invariant() -> None:
    assert {bug.invariant for bug in BUGS.values()} == set(DEFAULT_INVARIANTS) - {"exception"}


def test_the_two_target_files_differ_only_in_their_bugs() -> None:
    sound, buggy = (load_target(FOLDER / name) for name in ("target.toml", "buggy.toml"))
    assert (sound.env, buggy.env) == ({"KESTREL_BUGS": ""}, {"KESTREL_BUGS": "all"})
    assert msgspec.structs.replace(sound, env=buggy.env) == buggy
