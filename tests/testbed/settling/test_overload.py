"""While Winnow has no core, the network answers late, and that can upset a sound controller."""

from pathlib import Path

import pytest

from tests.minimize.toy import make_target
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.testbed.settling import grace, strain
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Summary
from winnow.trace.outcome import Reason
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

# After the input it gives up a switch. Then, for so many steps, it gives up the next and claims the
# one before, as a controller does whose requests keep timing out.
GIVING_UP = """
    import threading, time

    def role(is_master):
        return message(24, struct.pack("!I4xQ", 2 if is_master else 3, 1))

    def on_connect(connection):
        connection.sendall(role(True))

    def give_up(switches):
        switches[0].sendall(role(False))
        for step in range(%d):
            time.sleep(0.1)
            switches[(step + 1) %% 4].sendall(role(False))
            time.sleep(0.1)
            switches[step %% 4].sendall(role(True))

    def react(switch):
        if len(down) == 1:
            threading.Thread(target=give_up, args=[list(names)]).start()
"""
FOR_EVER = 10**6


def summary_of(
    folder: Path,
    monkeypatch: pytest.MonkeyPatch,
    steps: int,
    waiting_share: float,
    is_own: bool = False,
) -> Summary:
    """The kernel is made to say that Winnow waits for a core for this share of all time. If that
    `is_own` doing, the run itself uses the core, and Winnow has lagged before the input.
    """
    testbeds: list[Testbed] = []

    def lines(testbed: Testbed) -> list[Line]:
        testbeds.append(testbed)
        if is_own:
            testbed.poller.stalls = testbed.poller.stalls._replace(lagged_s=1.0)
        return [Line("link-down", a=1, b=2)]

    def waits_s(_: list[int]) -> dict[str, float]:
        return {"winnow": waiting_share * testbeds[0].now_s} if testbeds else {}

    def used_s(_: list[int]) -> float:
        return testbeds[0].now_s if testbeds and is_own else 0.0

    monkeypatch.setattr(grace, "cpu_waits_s", waits_s)
    monkeypatch.setattr(grace, "used_cpu_s", used_s)
    monkeypatch.setattr(strain, "own_cpu_wait_s", lambda: waits_s([]).get("winnow", 0.0))
    path = make_target(folder, GIVING_UP % steps, '"one-master"') / "target.toml"
    path.write_text(path.read_text().replace("grace = 0.5", "grace = 2"))
    options = Options(watches_out_grace=True)
    return record(load_target(path), load_topology("ring:4"), lines, None, options)


def test_a_controller_that_never_comes_to_rest_on_an_overloaded_machine_is_not_blamed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    summary = summary_of(tmp_path, monkeypatch, FOR_EVER, waiting_share=0.7)
    assert summary.violation is None and summary.unjudged.endswith("starved of CPU")
    assert summary.outcome.reason is Reason.OVERLOADED


@pytest.mark.parametrize(("steps", "ending"), [(FOR_EVER, "unknown"), (0, "violated")])
def test_a_run_that_is_too_large_for_its_cores_is_blamed_only_for_a_steady_violation(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, steps: int, ending: str
) -> None:
    summary = summary_of(tmp_path, monkeypatch, steps, waiting_share=0.5, is_own=True)
    assert bool(summary.violation) == (ending == "violated")
    assert summary.unjudged.endswith("starved of CPU") == (ending == "unknown")


@pytest.mark.parametrize(
    ("steps", "waiting_share"),
    [(FOR_EVER, 0.0), (FOR_EVER, 0.3), (0, 0.7)],
    ids=["on an idle machine", "on a busy one", "if it leaves the violation as it is"],
)
def test_a_restless_controller_is_blamed_if_no_lack_of_cpu_explains_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, steps: int, waiting_share: float
) -> None:
    violation = summary_of(tmp_path, monkeypatch, steps, waiting_share).violation
    assert violation and violation.invariant == "one-master"
