"""The sharing of cores among tests."""

from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from tests.runner.cores import groups_of, reserving
from tests.runner.costs import MOST_CORES, Cost, Measured, batch_of, read_table, write_table


def test_every_core_is_in_one_group_of_at_least_four() -> None:
    assert groups_of(range(10)) == [range(5), range(5, 10)]
    assert groups_of(range(2)) == [range(2)]


def test_light_tests_share_a_group_and_a_heavy_one_has_its_own(tmp_path: Path) -> None:
    with (
        reserving(1, range(8), tmp_path) as light,
        reserving(4, range(8), tmp_path) as heavy,
        reserving(2, range(8), tmp_path) as other,
    ):
        assert light == other != heavy


def test_a_heavy_test_waits_for_the_whole_of_a_small_machine(tmp_path: Path) -> None:
    heavy = reserving(4, range(2), tmp_path)
    with ThreadPoolExecutor() as pool:
        with reserving(1, range(2), tmp_path):
            waiting = pool.submit(heavy.__enter__)
            assert not wait([waiting], timeout=0.2).done
        assert waiting.result() == range(2)
    heavy.__exit__(None, None, None)


def test_measured_tests_get_their_own_costs_and_a_new_file_gets_most_cores(tmp_path: Path) -> None:
    measured = {"a.py::farm": Measured(100, 300), "a.py::quick": Measured(2, 0)}
    write_table(measured, tmp_path / "costs.tsv")
    table = read_table(tmp_path / "costs.tsv")
    assert batch_of("a.py::farm", table).cost == Cost(4, 100)
    assert batch_of("a.py::quick", table).cost == Cost(1, 2)
    assert batch_of("b.py::new", table).cost.cores == MOST_CORES
