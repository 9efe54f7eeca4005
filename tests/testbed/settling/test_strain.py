"""What a shortage of CPU lets a run prove."""

import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.testbed.toys import RING, toy
from winnow.cli.local.summary import verdict_lines
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.testbed.settling.strain import Strain, Usage
from winnow.testbed.system.poller import Stalls
from winnow.trace.file import read_trace
from winnow.trace.outcome import Reason, Trouble
from winnow.trace.scenarios.lines import Line

ALONE_ON_ONE_CORE = Usage(own_cpu_s=18, controller_cpu_s=24, waited_s=26)
CROWDED = Usage(own_cpu_s=18, controller_cpu_s=24, waited_s=50)
OVERLOADED = Usage(own_cpu_s=18, controller_cpu_s=24, waited_s=100)
LAGGED = Stalls(lagged_s=2.0)


def test_a_lag_for_the_controllers_own_sake_casts_no_doubt() -> None:
    strain = Strain(ALONE_ON_ONE_CORE, LAGGED, is_controller_starved=False)
    assert (strain.doubt(was_odd=False), strain.trouble) == (None, None)


def test_any_lag_is_blamed_for_something_odd() -> None:
    assert Strain(ALONE_ON_ONE_CORE, LAGGED, is_controller_starved=False).doubt(was_odd=True)


def test_a_lag_among_other_programs_casts_doubt_on_hits_and_misses() -> None:
    strain = Strain(CROWDED, LAGGED, is_controller_starved=False)
    assert strain.doubt(was_odd=False)
    assert strain.trouble
    assert strain.is_by_others


def test_a_freeze_casts_doubt_whoever_had_the_core() -> None:
    strain = Strain(ALONE_ON_ONE_CORE, Stalls(0.3, 0.3), is_controller_starved=False)
    assert strain.doubt(was_odd=False) == Trouble(Reason.FROZEN, "Winnow was frozen for 0.3 s")
    assert not strain.is_by_others


def test_an_overload_without_a_stall_spoils_only_a_miss() -> None:
    strain = Strain(OVERLOADED, Stalls(), is_controller_starved=False)
    assert strain.trouble
    assert not strain.doubt(was_odd=False)


@pytest.mark.parametrize(
    ("usage", "proves_no_miss", "is_by_others"),
    [
        (Usage(own_cpu_s=10, controller_cpu_s=20, waited_s=39), False, False),
        (Usage(own_cpu_s=10, controller_cpu_s=20, waited_s=41), True, True),
        (Usage(own_cpu_s=10, controller_cpu_s=50, waited_s=59), False, False),
        (Usage(own_cpu_s=10, controller_cpu_s=50, waited_s=61), True, True),
    ],
)
def test_a_run_is_starved_once_it_waits_four_times_its_own_cpu_and_longer_than_it_ran(
    usage: Usage, proves_no_miss: bool, is_by_others: bool
) -> None:
    strain = Strain(usage, Stalls(), is_controller_starved=False)
    assert (bool(strain.trouble), strain.is_by_others) == (proves_no_miss, is_by_others)


def _freeze_and_cut_a_link() -> Iterator[Line]:
    time.sleep(0.3)
    yield Line("link-down", a=1, b=2)


def test_a_violation_after_a_freeze_is_recorded_all_the_same_and_said_to_be_in_doubt(
    tmp_path: Path,
) -> None:
    record(toy(MODE="crash"), RING, _freeze_and_cut_a_link(), tmp_path / "trace")
    summary = read_trace(tmp_path / "trace").summary
    assert summary.violation is not None
    assert summary.outcome.reason is Reason.UNCONFIRMED
    assert verdict_lines(summary)[-1].startswith("No verdict: Winnow was frozen")


@pytest.mark.parametrize(("harm", "ending"), [("true", "violated"), ("mkdir {}/once", "unknown")])
def test_a_violation_in_doubt_counts_only_if_its_inputs_bring_it_back(
    tmp_path: Path, harm: str, ending: str
) -> None:
    def lines() -> Iterator[Line]:
        time.sleep(0.3)
        command = "sh", "-c", harm.format(tmp_path) + " && kill {pid}; true"
        yield Line("run", replica=0, command=command)

    out = tmp_path / "trace"
    summary = record(toy(), RING, lines(), out, Options(settles_doubt=True))
    assert summary.violation and summary.frozen_s
    assert summary.outcome.ending == read_trace(out).summary.outcome.ending == ending


def test_without_a_violation_there_is_nothing_to_doubt() -> None:
    assert not record(toy(), RING, _freeze_and_cut_a_link(), None).doubt
