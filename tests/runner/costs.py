"""What each test costs, in seconds and in cores, as `make costs` last measured it.

costs.tsv has a row for each slow test, and one for all the other tests of each file.
"""

import math
import zlib
from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

TABLE = Path(__file__).with_name("costs.tsv")

MOST_CORES = 4  # enough for three replicas beside Winnow
SLOW_S = 15
BATCH_S = 60
# These tests start processes that they do not wait for, whose CPU time cannot be measured.
_UNMEASURED = (
    "tests/farm/storage/ledger/test_server.py",
    "tests/targets/",
    "tests/deploy/",
    "tests/docs/test_guides.py::test_a_pages_commands",
)
# These overload their cores on purpose, which would spoil a test beside them.
_OVERLOADING = (
    "tests/farm/worker/test_endless_loops.py",
    "tests/farm/worker/test_limits.py",
    "tests/farm/worker/test_runaway_controllers.py",
    "tests/night/test_runaway_shift.py",
    "tests/replay/test_stalls.py",
    "tests/replay/test_starving.py",
    "tests/testbed/test_declared.py",
)
# These make a fixed load, or take most of their time limit on two cores.
_UNDER_LOAD = (
    "tests/cli/test_a_bugs_life.py",
    "tests/deploy/test_deploy.py::test_the_demo",
    "tests/docs/test_guides.py::test_a_pages_commands_run[docs/morning.md]",
    "tests/chaos/test_promises.py",
    "tests/farm/operate/test_operating.py",
)
# These wait for many replays on a farm. On a machine that is three times slower, the farm's idle
# nodes alone fill two cores. Its workers then find their replays starved, and rest for minutes.
_REPLAYING_ON_A_FARM = (
    "tests/cli/farm/test_hidden_bugs.py::",
    "tests/cli/farm/test_night.py::test_a_night_ends",
    "tests/cli/farm/test_night_status.py::",
    "tests/cli/farm/test_stored_builds.py::",
    "tests/cli/test_forms.py::",
    "tests/docs/test_guides.py::test_a_pages_commands_run[docs/",
)
_MANY_REPLAYS_S = 45


class Cost(NamedTuple):
    cores: float
    seconds: int


class Measured(NamedTuple):
    seconds: float
    children_cpu_s: float
    own_cpu_s: float = 0.0


class Batch(NamedTuple):
    """Tests that one process runs in a row, so that they can share their file's fixtures."""

    cost: Cost
    name: str

    @property
    def is_bursty(self) -> bool:
        """Whether it may start dozens of processes at once, which would spoil a replay nearby."""
        return self.name.startswith(("tests/farm/", "tests/chaos/", "tests/cli/farm/"))

    @property
    def rank(self) -> tuple[float, bool, int, str]:
        """The highest goes first. A long test goes with the heavy ones, so as not to end last."""
        cores = max(self.cost.cores, 2 if self.cost.seconds > 2 * BATCH_S else 0)
        return cores, cores < 2 and self.is_bursty, self.cost.seconds, self.name


def read_table(path: Path = TABLE) -> dict[str, Cost]:
    rows = (line.split("\t") for line in path.read_text().splitlines())
    return {name: Cost(float(cores), int(seconds)) for cores, seconds, name in rows}


def write_table(tests: Mapping[str, Measured], path: Path = TABLE) -> None:
    rows: dict[str, list[Measured]] = defaultdict(list)
    for test, measured in tests.items():
        rows[test if measured.seconds >= SLOW_S else _file_of(test)].append(measured)
    costs = ((name, _cost_of(name, rows[name])) for name in sorted(rows))
    path.write_text("".join(f"{cost.cores:g}\t{cost.seconds}\t{name}\n" for name, cost in costs))


def batch_of(test: str, table: Mapping[str, Cost]) -> Batch:
    """A slow test runs alone, and the others of its file in batches of about a minute."""
    if test in table:
        return Batch(table[test], test)
    cores, seconds = table.get(_file_of(test), Cost(MOST_CORES, BATCH_S))
    batches = math.ceil(seconds / BATCH_S)
    name = f"{_file_of(test)} {zlib.crc32(test.encode()) % batches}"
    return Batch(Cost(cores, seconds // batches), name)


def _cost_of(name: str, tests: list[Measured]) -> Cost:
    seconds = max(math.ceil(sum(test.seconds for test in tests)), 1)
    children_cores = sum(test.children_cpu_s for test in tests) / seconds
    own_cores = sum(test.own_cpu_s for test in tests) / seconds
    is_on_a_farm = name.startswith(_REPLAYING_ON_A_FARM) and seconds >= _MANY_REPLAYS_S
    if children_cores > 2.5 or name.startswith(_UNDER_LOAD) or is_on_a_farm:
        return Cost(MOST_CORES, seconds)
    if children_cores > 0.8 or name.startswith(_UNMEASURED + _OVERLOADING):
        return Cost(2, seconds)
    return Cost(1 if children_cores > 0.05 or own_cores > 0.3 else 0.5, seconds)


def _file_of(test: str) -> str:
    return test.partition("::")[0]
