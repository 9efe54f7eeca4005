"""A real coordinator's further processes."""

import os
import signal
from contextlib import suppress
from pathlib import Path

import pytest

from bench.farm.rig import local_farm, wait_until
from bench.farm.standin import Planted, standin_trace
from tests.minimize.planted import Bug
from winnow.farm.coordinator.processes import cores_for, further_processes
from winnow.farm.operate import configure
from winnow.farm.operate.local import Node


@pytest.mark.parametrize(
    ("workers", "cores", "needed"), [(50, 64, 0), (200, 8, 4), (2700, 8, 7), (2700, 0, 1)]
)
def test_a_coordinator_starts_no_more_processes_than_its_workers_need_and_its_cores_bear(
    workers: int, cores: int, needed: int
) -> None:
    assert further_processes(workers, cores) == needed


def test_the_coordinators_of_one_machine_share_its_cores(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(12)))
    assert cores_for(configure.new_farm().coordinator, "coordinator1") == 4


def _further_processes_of(coordinator: Node) -> set[int]:
    found = set()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if (
                os.getpgid(int(process.name)) == coordinator.pid
                and (process / "cmdline").read_text()
            ):
                found.add(int(process.name))
    return found - {coordinator.pid}


def test_further_processes_do_the_jobs_are_replaced_if_killed_and_end_with_the_first() -> None:
    with local_farm(0, tls=True, coordinators=1) as rig:
        (coordinator,) = rig.nodes("coordinator")
        assert not _further_processes_of(coordinator)
        with rig.standins(60, machines=4, fleets=1):
            wait_until(lambda: _further_processes_of(coordinator), 60)
            for process in (killed := _further_processes_of(coordinator)):
                os.kill(process, signal.SIGKILL)
            wait_until(lambda: len(_further_processes_of(coordinator) - killed) >= len(killed), 60)
            (head,), jobs = rig.client.farm().coordinators, list[str]()

            def is_taken_by_another() -> bool:
                planted, name = Planted(Bug(20, (frozenset([7]),)), 0.05), f"failure{len(jobs)}"
                jobs.append(str(rig.client.submit(standin_trace(planted, name, name)).job))
                wait_until(lambda: rig.client.status(jobs[-1]).state == "done", 120)
                return rig.client.history(jobs[-1]).tenures[0].coordinator != head

            wait_until(is_taken_by_another, 120)
            assert rig.client.farm().coordinators == [head]
        os.kill(coordinator.pid, signal.SIGKILL)
        wait_until(lambda: not _further_processes_of(coordinator), 30)
