"""The sharing of cores among tests."""

from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from tests.runner.cores import pairs_of, reserving
from tests.runner.costs import MOST_CORES, Cost, Measured, batch_of, read_table, write_table


def test_every_core_is_in_one_pair() -> None:
    assert pairs_of(range(5)) == [range(2), range(2, 5)]
    assert pairs_of(range(1)) == [range(1)]


def test_light_tests_share_a_pair_and_a_heavy_one_has_its_own(tmp_path: Path) -> None:
    with (
        reserving(1, range(8), tmp_path) as light,
        reserving(4, range(8), tmp_path) as heavy,
        reserving(0.5, range(8), tmp_path) as other,
    ):
        assert (light, other, heavy) == ([0, 1], [0, 1], [2, 3, 4, 5])


def test_a_bursty_test_shares_no_pair_with_a_calm_one(tmp_path: Path) -> None:
    with reserving(1, range(4), tmp_path) as calm, reserving(1, range(4), tmp_path, True) as bursty:
        assert (calm, bursty) == ([0, 1], [2, 3])


def test_a_heavy_test_waits_for_the_whole_of_a_small_machine(tmp_path: Path) -> None:
    heavy = reserving(4, range(2), tmp_path)
    with ThreadPoolExecutor() as pool:
        with reserving(1, range(2), tmp_path):
            waiting = pool.submit(heavy.__enter__)
            assert not wait([waiting], timeout=0.2).done
        assert waiting.result() == [0, 1]
    heavy.__exit__(None, None, None)


def test_measured_tests_get_their_own_costs_and_a_new_file_gets_most_cores(tmp_path: Path) -> None:
    measured = {"a.py::farm": Measured(100, 300), "a.py::quick": Measured(2, 0, 2)}
    write_table(measured, tmp_path / "costs.tsv")
    table = read_table(tmp_path / "costs.tsv")
    assert batch_of("a.py::farm", table).cost == Cost(4, 100)
    assert batch_of("a.py::quick", table).cost == Cost(1, 2)
    assert batch_of("b.py::new", table).cost.cores == MOST_CORES
