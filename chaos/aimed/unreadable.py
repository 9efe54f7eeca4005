"""Damage to a store's file system itself, so that blobs cannot be opened, or are gone."""

import time
from pathlib import Path

from chaos.history import Stuck
from chaos.machine import Machine
from chaos.stage import Stage, image_of

_FILES = 5
_MENDING_S = 180
# The promise is "some 4 s".
_MISSING_S = 5


def damage_inodes(stage: Stage) -> None:
    """A store comes back with a few traces whose files are listed, and cannot be opened."""
    victim, traces = stage.rng.choice(stage.stores), set(stage.load.traces)
    with stage.killed([victim]):
        files = sorted(victim.disk.folder.glob("blobs/??/*.0"))
        _damage(stage, victim, [path for path in files if path.stem in traces][:_FILES])
    _see_it_mended(stage, victim)


def damage_a_folder(stage: Stage) -> None:
    """One store cannot list one of its folders, and another must refill an empty disk."""
    victim, wiped = stage.rng.sample(stage.stores, 2)
    with stage.killed([victim]):
        traces = victim.disk.blob_ids() & set(stage.load.traces)
        _damage(stage, victim, [victim.disk.folder / "blobs" / min(traces)[:2]])
    stage.wait(8, 8)
    with stage.killed([wiped], "empty-disk"):
        wiped.disk.wipe()
    _see_it_mended(stage, victim)


def delete_blobs(stage: Stage) -> None:
    """The traces vanish from the disks of two running stores, which must soon miss them."""
    victims, traces = stage.rng.sample(stage.stores, 2), stage.load.traces[:]
    for victim in victims:
        for trace in traces:
            (victim.disk.folder / "blobs" / trace[:2] / f"{trace}.0").unlink(missing_ok=True)
    stage.note("vanished-blobs", victims)
    time.sleep(_MISSING_S)
    if stage.lab.operate("stores", "--wait", "0").returncode == 0:
        stage.recorder.add(stage.lab.count_copies(traces))


def _damage(stage: Stage, victim: Machine, paths: list[Path]) -> None:
    image_of(victim).make_unreadable(paths)
    stage.note("unreadable", [victim], " ".join(path.name for path in paths))


def _see_it_mended(stage: Stage, victim: Machine) -> None:
    """Every trace must get three copies that can be opened, and no store be whole before that.

    No program can mend the file system itself, so in the end the disk is replaced.
    """
    lab, traces = stage.lab, stage.load.traces[:]
    deadline_s = time.monotonic() + _MENDING_S
    while True:
        is_whole = lab.operate("stores", "--wait", "2").returncode == 0
        count = lab.count_copies(traces)
        if is_whole:
            stage.recorder.add(count)
        if is_whole or not count.too_few:
            break
        if time.monotonic() > deadline_s:
            what = f"after {_MENDING_S} s, {len(count.too_few)} traces lack a third sound copy"
            stage.recorder.add(Stuck(what, time.time()))
            break
    with stage.killed([victim], "empty-disk"):
        image_of(victim).replace()
