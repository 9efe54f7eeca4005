"""Runs the heaviest and longest tests first, each on reserved cores. It needs `--numprocesses`."""

import os
import tempfile
import time
from collections.abc import Generator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from xdist.scheduler import LoadScopeScheduling  # type: ignore[import-untyped]

from tests.runner.cores import reserving
from tests.runner.costs import Measured, batch_of, read_table, write_table

_COSTS = read_table()


class _ByBatch(LoadScopeScheduling):  # type: ignore[misc]
    def _split_scope(self, nodeid: str) -> str:
        return batch_of(nodeid, _COSTS).name

    def _reschedule(self, node: Any) -> None:
        """A process must know its next test. A third could wait there while others are idle."""
        if not self.workqueue or self._pending_of(self.assigned_work[node]) < 2:
            super()._reschedule(node)


class MainProcess:
    """Hands batches to the test processes, and collects what each test cost."""

    def __init__(self) -> None:
        self._locks = tempfile.TemporaryDirectory(prefix="test-cores-")
        self._measured: dict[str, Measured] = {}

    def pytest_configure_node(self, node: Any) -> None:
        node.workerinput["locks"] = self._locks.name

    def pytest_xdist_make_scheduler(self, config: pytest.Config, log: Any) -> _ByBatch:
        config.option.loadscopereorder = False
        return _ByBatch(config, log)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if measured := getattr(report, "measured", None):
            self._measured[report.nodeid] = Measured(*measured)

    def pytest_unconfigure(self, config: pytest.Config) -> None:
        self._locks.cleanup()
        if config.getoption("--record-costs"):
            write_table(self._measured)


class TestProcess:
    """Reserves the cores for each batch, and measures each test."""

    def __init__(self, locks: Path) -> None:
        self._locks = locks
        self._cores = sorted(os.sched_getaffinity(0))
        self._reservation: ExitStack | None = None
        self._before = _spent()

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        items.sort(key=lambda item: batch_of(item.nodeid, _COSTS).rank, reverse=True)

    # This is the outermost wrapper, so that the wait for cores is not part of a test's time limit.
    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_protocol(
        self, item: pytest.Item, nextitem: pytest.Item | None
    ) -> Generator[None, object, object]:
        batch = batch_of(item.nodeid, _COSTS)
        if self._reservation is None:
            self._reservation = ExitStack()
            cores = reserving(batch.cost.cores, self._cores, self._locks, batch.is_bursty)
            os.sched_setaffinity(0, self._reservation.enter_context(cores))
        self._before = _spent()
        try:
            return (yield)
        finally:
            if nextitem is None or batch_of(nextitem.nodeid, _COSTS) != batch:
                self._reservation.close()
                self._reservation = None

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_makereport(self) -> Generator[None, pytest.TestReport, pytest.TestReport]:
        report = yield
        vars(report)["measured"] = [
            now - before for now, before in zip(_spent(), self._before, strict=True)
        ]
        return report


def _spent() -> Measured:
    times = os.times()
    return Measured(
        time.perf_counter(), times.children_user + times.children_system, time.process_time()
    )


def register(config: pytest.Config) -> None:
    if given := getattr(config, "workerinput", None):
        config.pluginmanager.register(TestProcess(Path(given["locks"])))
    elif config.getoption("numprocesses", None):
        config.pluginmanager.register(MainProcess())
