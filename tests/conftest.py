"""Options shared by all tests."""

import fcntl
import gc
import signal
from collections.abc import Generator, Iterator
from pathlib import Path

import pytest

from tests.runner import plugin
from winnow.farm.runtime.ports import claims_folder
from winnow.testbed.settling.strain import Strain
from winnow.trace.removal import locked


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--no-skips", action="store_true", help="count a skipped test as a failure")
    parser.addoption("--record-costs", action="store_true", help="rewrite tests/runner/costs.tsv")


def pytest_configure(config: pytest.Config) -> None:
    plugin.register(config)
    # A shell starts background jobs with SIGINT ignored, and every child would inherit that.
    if signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
        signal.signal(signal.SIGINT, signal.default_int_handler)


def pytest_collection_finish() -> None:
    """A collection of garbage that went through all the tests would freeze the one that is running
    for so long that a client of the stores, for one, would take it for a fault.
    """
    gc.collect()
    gc.freeze()


@pytest.fixture(scope="module", autouse=True)
def no_earlier_garbage() -> None:
    """Nor must a test be frozen while the garbage of a simulation before it is collected."""
    gc.collect()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    item: pytest.Item,
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    # pytest also reports a test that failed as expected as skipped, though that one did run.
    failed_as_expected = report.when == "call" and hasattr(report, "wasxfail")
    if report.skipped and not failed_as_expected and item.config.getoption("--no-skips"):
        report.outcome = "failed"
        vars(report).pop("wasxfail", None)  # pytest counts no failure that has this attribute
    return report


@pytest.fixture
def tmp_path(tmp_path: Path) -> Iterator[Path]:
    """pytest keeps each test's folder, in which a farm would keep its claim on a block of ports."""
    claims = claims_folder()
    yield tmp_path
    with locked(claims, fcntl.LOCK_EX):
        for claim in claims.iterdir():
            if claim.readlink().is_relative_to(tmp_path):
                claim.unlink()


@pytest.fixture
def calm_machine(monkeypatch: pytest.MonkeyPatch) -> None:
    """On a busy machine a replay with no violation is rightly inconclusive, whatever the controller
    did. This is for tests of what it did.
    """
    monkeypatch.setattr(Strain, "trouble", None)


@pytest.fixture(scope="session")
def anyio_backend() -> str:
    """For tests that are marked `anyio`."""
    return "asyncio"
