"""Faults that strike a few machines of one role. Those of different roles run side by side."""

import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from chaos.history import SKEW_STEP_S
from chaos.machine import Machine
from chaos.stage import Machines, Stage, image_of

# A coordinator's lease is 8 s and a worker's 6 s. Most outages end near them, or well past.
_OUTAGES_S = ((0.0, 2.0), (3.0, 9.0), (9.0, 15.0), (9.0, 15.0))


class Fault(NamedTuple):
    strike: Callable[[Stage, Machines], None]
    needs_root: bool = False
    # Only two stores' disks may be harmed at once, so the farm must be whole beforehand.
    harms_disks: bool = False


def _outage(stage: Stage) -> None:
    stage.wait(*stage.rng.choice(_OUTAGES_S))


def _kill(stage: Stage, victims: Machines) -> None:
    with stage.killed(victims):
        _outage(stage)


def _pause(stage: Stage, victims: Machines) -> None:
    with stage.paused(victims):
        _outage(stage)


def _pause_one_process(stage: Stage, victims: Machines) -> None:
    with stage.partly_paused(victims, stage.any_part(victims[0])):
        _outage(stage)


def _kill_one_process(stage: Stage, victims: Machines) -> None:
    stage.kill_part(victims, stage.any_part(victims[0]))
    stage.wait(2, 4)


def _close_a_port(stage: Stage, victims: Machines) -> None:
    with stage.port_closed(victims):
        _outage(stage)


def _isolate(stage: Stage, victims: Machines) -> None:
    with stage.partitioned(victims, stage.others(victims)):
        _outage(stage)


def _mute(stage: Stage, victims: Machines) -> None:
    with stage.partitioned(victims, stage.others(victims), is_one_way=True):
        _outage(stage)


def _deafen(stage: Stage, victims: Machines) -> None:
    with stage.partitioned(stage.others(victims), victims, is_one_way=True):
        _outage(stage)


def _cut_power(stage: Stage, victims: Machines) -> None:
    with stage.powerless(victims):
        _outage(stage)


def _empty_disk(stage: Stage, victims: Machines) -> None:
    with stage.killed(victims, "empty-disk"):
        for victim in victims:
            victim.disk.wipe()
        stage.wait(0, 5)


def _old_disk(stage: Stage, victims: Machines) -> None:
    """Restarts the machines on copies of their disks from seconds ago, or from an earlier round."""
    stage.back_up([victim for victim in victims if not victim.disk.backup.exists()])
    stage.wait(1, 6)
    with stage.killed(victims, "old-disk"):
        for victim in victims:
            victim.disk.restore()
            if stage.rng.random() < 0.5:
                shutil.rmtree(victim.disk.backup)


def _flip_bits(stage: Stage, victims: Machines) -> None:
    for victim in victims:
        stage.note("flipped-bit", [victim], victim.disk.flip_a_bit(stage.rng))
    stage.wait(0, 3)
    # A running node may serve the good copy from memory for ever.
    if stage.rng.random() < 0.7:
        with stage.killed(victims):
            for victim in victims:
                # From here on, it is for the store to say when its disk is good again.
                victim.disk.flipped_blob = None
            stage.wait(0, 1)


def _fill_disk(stage: Stage, victims: Machines) -> None:
    for victim in victims:
        image_of(victim).fill(leaving_bytes=0)
    stage.note("full-disk", victims)
    stage.wait(4, 14)
    for victim in victims:
        image_of(victim).make_room()


def _slow_disk(stage: Stage, victims: Machines) -> None:
    stall_s = stage.rng.choice((0.1, 0.5, 2.0, 7.0))
    ends_s = time.monotonic() + stage.rng.uniform(6, 12)

    def stutter(victim: Machine) -> None:
        while time.monotonic() < ends_s:
            image_of(victim).stall(stall_s)
            time.sleep(0.02)

    stage.note("slow-disk", victims, f"each write waits up to {stall_s} s")
    with ThreadPoolExecutor(len(victims)) as pool:
        list(pool.map(stutter, victims))


def _skew_clocks(stage: Stage, victims: Machines) -> None:
    """Sets the machines' clocks wrong. They stay so until a later round sets them again."""
    for victim in victims:
        hours = stage.rng.choice((-240, -24, -1, 0, 1, 24, 240))
        victim.skew_clock(hours * SKEW_STEP_S)
        stage.note("clock-skew", [victim], f"{hours} h")


FAULTS = {
    "kill": Fault(_kill),
    "pause": Fault(_pause),
    "pause-one-process": Fault(_pause_one_process),
    "kill-one-process": Fault(_kill_one_process),
    "close-a-port": Fault(_close_a_port, needs_root=True),
    "isolate": Fault(_isolate, needs_root=True),
    "mute": Fault(_mute, needs_root=True),
    "deafen": Fault(_deafen, needs_root=True),
    "power-loss": Fault(_cut_power, needs_root=True),
    "empty-disk": Fault(_empty_disk, harms_disks=True),
    "old-disk": Fault(_old_disk, harms_disks=True),
    "flipped-bit": Fault(_flip_bits, harms_disks=True),
    "full-disk": Fault(_fill_disk, needs_root=True, harms_disks=True),
    "slow-disk": Fault(_slow_disk, needs_root=True),
    "clock-skew": Fault(_skew_clocks),
}
