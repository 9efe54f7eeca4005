"""A pytest plugin that runs minimized traces and scenario files as ordinary tests. It does nothing
until the project names its controller's target file:

    [tool.pytest.ini_options]
    winnow_target = "controller/target.toml"
    winnow_topology = "ring:8"

    tests/lost-flap.trace                  passes if the bug stays away on the target
    tests/failover.scenario.jsonl          passes if every invariant holds
    tests/failover.topology.json           that scenario's own network, if it needs one

pytest loads this in every project beside which Winnow is installed, so it imports nothing of
Winnow's until it meets such a file.
"""

import re
import warnings
from collections.abc import Generator, Iterator
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import pytest

if TYPE_CHECKING:
    from winnow.trace.targets.target import Target

_SCENARIO = ".scenario.jsonl"
# A link with one of these endings stood for a file. Any other, as of "bugs-1.x" or "bugs.old", may
# be part of a folder's name.
_OF_A_FILE = re.compile(
    r"\.(py|pyi|c|h|cc|cpp|go|rs|java|jar|js|ts|sh|so|a|o|txt|md|rst|html|pdf|png|jpg|svg|csv|xml"
    r"|json|jsonl|toml|ya?ml|ini|cfg|conf|env|lock|log|pid|sock|pem|key|crt|pcap|pcapng|gz|zip)"
)
_TARGET = pytest.StashKey["Target"]()


def pytest_addoption(parser: pytest.Parser) -> None:
    group = parser.getgroup("winnow")
    group.addoption("--winnow-target", metavar="TARGET", help="The build to test, for this run.")
    parser.addini("winnow_target", "The target file that results and scenarios are run on.")
    parser.addini("winnow_topology", "For a scenario with no NAME.topology.json beside it.")
    parser.addini("winnow_confidence", "That a result's bug is not missed. Default: 0.99.")
    parser.addini("winnow_replays", "At least so many clean replays of each result.", default="1")


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "winnow: a result or a scenario that Winnow runs")


def pytest_collect_file(file_path: Path, parent: pytest.Collector) -> pytest.Collector | None:
    is_ours = file_path.name.endswith((".trace", _SCENARIO))
    # Not every .jsonl in a project is a scenario, but one that is asked for by name is.
    is_ours |= file_path.suffix == ".jsonl" and parent.session.isinitpath(file_path)
    if not (is_ours and _target_path(parent.config)):
        return None
    from winnow.minimize.local.work_folder import is_log_of_a_search

    if is_log_of_a_search(file_path) and not parent.session.isinitpath(file_path):
        return None
    return WinnowFile.from_parent(parent, path=file_path)


@pytest.hookimpl(hookwrapper=True)
def pytest_make_collect_report(collector: pytest.Collector) -> Generator[None, Any, None]:
    """Adds a failing test for each link to nowhere that may stand for results or scenarios.

    pytest passes over such a link in silence, and `cp -r` makes them of a folder of results.
    """
    outcome = yield
    if outcome.excinfo or not _target_path(collector.config) or collector is collector.session:
        return
    report = outcome.get_result()
    if report.passed and collector.path.is_dir():
        is_ignored = collector.ihook.pytest_ignore_collect
        for path in sorted(collector.path.iterdir()):
            is_lost = path.is_symlink() and not path.exists()
            if is_lost and not is_ignored(collection_path=path, config=collector.config):
                if file := pytest_collect_file(path, collector):
                    report.result.append(file)
                elif _may_be_a_folder_of_tests(path, collector.config):
                    report.result.append(LostLink.from_parent(collector, name=path.name, path=path))


def _may_be_a_folder_of_tests(path: Path, config: pytest.Config) -> bool:
    """Only its name is left to go by: "bugs" and "bugs-1.x" may be, and "notes.txt" is not."""
    is_passed_over = any(map(path.match, config.getini("norecursedirs")))
    return not (is_passed_over or _OF_A_FILE.fullmatch(path.suffix))


@pytest.fixture(scope="session")
def winnow_target(pytestconfig: pytest.Config) -> "Target":
    """The target that is being tested, for tests that call `winnow.api` themselves."""
    return _target(pytestconfig)


class WinnowFile(pytest.File):
    def collect(self) -> Iterator[pytest.Item]:
        if self.path.suffix == ".trace":
            item: pytest.Item = ResultTest.from_parent(self, name="stays-fixed")
        else:
            item = ScenarioTest.from_parent(self, name="holds")
        item.add_marker("winnow")
        yield item


class _WinnowTest(pytest.Item):
    def repr_failure(self, excinfo: pytest.ExceptionInfo[BaseException], style: Any = None) -> Any:
        """Shows only the text of a mistake in a user's file. Winnow's own traceback would
        not help.
        """
        from winnow.trace.errors import BadInputError

        if isinstance(excinfo.value, BadInputError):
            return str(excinfo.value)
        return super().repr_failure(excinfo, style)

    def reportinfo(self) -> tuple[Path, None, str]:
        return self.path, None, self.path.name


class LostLink(_WinnowTest):
    def runtest(self) -> None:
        pytest.fail(
            f"{self.path}: this link leads nowhere, and may stand for a folder of results "
            "(mend it, remove it, or give pytest an --ignore for it)",
            pytrace=False,
        )


class ResultTest(_WinnowTest):
    """A test that replays a minimized trace on the controller, and fails if its bug is back.

    It decides that by the same rule as `winnow regress`.
    """

    def runtest(self) -> None:
        from winnow.apart import call_apart
        from winnow.fixes.checking import DEFAULT_CONFIDENCE, Assurance
        from winnow.fixes.clearing import check_build
        from winnow.fixes.replaying import FailingTrace, LocalReplays
        from winnow.trace.file import read_trace_bytes

        trace = FailingTrace(f"trace {self.path.name}", read_trace_bytes(self.path))
        confidence = float(self.config.getini("winnow_confidence") or DEFAULT_CONFIDENCE)
        assurance = Assurance(confidence, int(self.config.getini("winnow_replays")))
        target = _target(self.config)
        found = call_apart(partial(check_build, [trace], target, LocalReplays(None), assurance))
        if found.verdict != "fixed":
            what = "The bug is back" if found.verdict == "still-there" else "It could not be judged"
            advice = f"`winnow report {self.path}` tells its story."
            pytest.fail(f"{what}: {found.reason}\n{advice}", pytrace=False)


class ScenarioTest(_WinnowTest):
    def runtest(self) -> None:
        from winnow import api
        from winnow.trace.words import describe_evidence, describe_violation

        trace = api.record(_target(self.config), self._topology(), self.path)
        summary = trace.summary
        for replica, tail in enumerate(summary.log_tails):
            self.add_report_section("call", f"output of replica {replica}", tail)
        self.add_report_section("call", "warnings", "\n".join(summary.warnings))
        if (violation := summary.violation) and summary.outcome.is_judged:
            lines = [describe_violation(violation), *describe_evidence(violation.witnesses[0])]
            pytest.fail("\n".join(lines), pytrace=False)
        obstacles = [] if summary.outcome.is_judged else [summary.outcome.detail]
        # A declared input is left out, since a sound controller may refuse one during a fault.
        for each in (record for record in trace.records if isinstance(record, api.Input)):
            if each.line.do == "run" and each.number in summary.failed_inputs:
                obstacles.append(f"the command of input {each.number} failed")
        if obstacles:
            why = "\n".join([*obstacles, *summary.warnings])
            pytest.fail(f"It could not be judged: {why}", pytrace=False)
        for name in summary.idle_invariants:
            remark = pytest.PytestWarning(f'"{name}" judged nothing under these faults')
            warnings.warn(remark, stacklevel=1)

    def _topology(self) -> str | Path:
        name = self.path.name.removesuffix(_SCENARIO).removesuffix(".jsonl")
        own = self.path.with_name(f"{name}.topology.json")
        shared: str = self.config.getini("winnow_topology")
        if own.exists() or own.is_symlink():  # a link that leads nowhere fails as it is read
            return own
        if not shared:
            pytest.fail(f"set winnow_topology, or put the network in {own}", pytrace=False)
        in_a_file = _folder_of_settings(self.config) / shared
        return in_a_file if in_a_file.is_file() else shared


def _folder_of_settings(config: pytest.Config) -> Path:
    return config.inipath.parent if config.inipath else config.rootpath


def _target_path(config: pytest.Config) -> Path | None:
    if given := config.getoption("--winnow-target"):
        return config.invocation_params.dir / str(given)
    named: str = config.getini("winnow_target")
    return _folder_of_settings(config) / named if named else None


def _target(config: pytest.Config) -> "Target":
    from winnow import api

    if _TARGET not in config.stash:
        path = _target_path(config)
        if path is None:
            pytest.fail("name the controller with winnow_target or --winnow-target", pytrace=False)
        config.stash[_TARGET] = api.load_target(path)
    return config.stash[_TARGET]
