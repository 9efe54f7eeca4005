"""Plots against single processes of coordinators that have started further ones.

Each process has its jobs or the clients to itself, and the others of its machine keep running.
"""

import re
import signal
import time
from contextlib import suppress
from pathlib import Path
from typing import Literal

from chaos.history import Stuck
from chaos.machine import Machine, send_signal
from chaos.stage import TWO_LOST_S, Stage, until

Duty = Literal["first", "jobs"]
_DUTIES: tuple[Duty, ...] = ("first", "jobs")
_REPLACING_S = 90


def _pids_for(duty: Duty, coordinator: Machine) -> list[int]:
    if duty == "first":
        return coordinator.pids_of("main")
    found = []
    for pid in coordinator.descendants():
        with suppress(OSError):
            if re.search(rb"/jobs-\d+\0$", Path(f"/proc/{pid}/cmdline").read_bytes()):
                found.append(pid)
    return found


def _signal_one(
    stage: Stage, coordinator: Machine, duty: Duty, number: signal.Signals
) -> list[int]:
    if not until(lambda: bool(_pids_for(duty, coordinator)), _REPLACING_S):
        stage.recorder.add(Stuck(f"{coordinator.name} has no process for {duty}", time.time()))
    pids = _pids_for(duty, coordinator)
    victims = stage.rng.sample(pids, min(len(pids), 1))
    send_signal(victims, number)
    fault = "kill-one-process" if number == signal.SIGKILL else "pause-one-process"
    stage.note(fault, [coordinator], duty)
    return victims


def kill_further_processes(stage: Stage) -> None:
    """Two coordinators each lose a process for jobs."""
    one, other = stage.rng.sample(stage.lab.coordinators, 2)
    stage.wait(10, 10)
    stage.await_acknowledgement()
    for coordinator in (one, other):
        _signal_one(stage, coordinator, "jobs", signal.SIGKILL)
    stage.hold_a_spell("two-lost", [one, other], TWO_LOST_S)


def freeze_further_processes(stage: Stage) -> None:
    """Two processes for jobs are never woken, so they must be replaced."""
    one, other = stage.rng.sample(stage.lab.coordinators, 2)
    stage.wait(10, 10)
    stage.await_acknowledgement()
    frozen = _signal_one(stage, one, "jobs", signal.SIGSTOP)
    frozen += _signal_one(stage, other, "jobs", signal.SIGSTOP)
    stage.hold_a_spell("two-lost", [one, other], TWO_LOST_S)
    if not until(lambda: not any(Path(f"/proc/{pid}").exists() for pid in frozen), _REPLACING_S):
        stage.recorder.add(Stuck("a frozen process for jobs has not been replaced", time.time()))
        send_signal(frozen, signal.SIGCONT)


def freeze_first_processes(stage: Stage) -> None:
    """The further processes of two coordinators go on without the one that watches them."""
    coordinators = stage.rng.sample(stage.lab.coordinators, 2)
    stage.wait(10, 10)
    stage.await_acknowledgement()
    with stage.partly_paused(coordinators, "main"):
        stage.hold_a_spell("two-lost", coordinators, TWO_LOST_S)


def harry_processes(stage: Stage) -> None:
    """Eight times, one process of each coordinator is killed, or paused for about a lease."""
    for _ in range(8):
        stage.await_acknowledgement()
        struck = []
        for coordinator in stage.lab.coordinators:
            duty = stage.rng.choices(_DUTIES, weights=(1, 3))[0]
            number = stage.rng.choice((signal.SIGKILL, signal.SIGSTOP, signal.SIGSTOP))
            struck += _signal_one(stage, coordinator, duty, number)
        stage.wait(3, 14)
        send_signal(struck, signal.SIGCONT)
        stage.wait(0, 4)
