"""python -m chaos.flooded --seed N: checks the promises J60, J61 and X18 while nodes fail.

Two teams run the same flooded night, and a third fuzzes a sound build. Their answers must then stay
the same after a restart from a checkpoint, after the loss of that, and after a restore.
"""

import argparse
import json
import os
import random
import sqlite3
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import msgspec

from chaos import material
from chaos.edits import HASTE, edited_copy
from chaos.flooded import checks, crew
from chaos.flooded.caller import Caller
from chaos.history import FILE_NAME, Recorder
from chaos.lab import Lab, isolate
from chaos.machine import Machine
from chaos.stage import until
from winnow.trace.topologies.topology_file import load_topology

_ARCHIVING_S = 30
_CHANCES = {"red": 1, "blue": 1, "green": 0}  # that each team's controller has its bug


class Trial:
    def __init__(self, lab: Lab, recorder: Recorder, seed: int) -> None:
        self._lab, self._recorder, self._rng = lab, recorder, random.Random(seed)
        tokens = {each["right"]: each["secret"] for each in lab.settings("coordinator")["tokens"]}
        record = lab.folder / "requests.jsonl"
        self._operator = Caller("operator", tokens["admin"], lab.access.urls, record)
        self._watch = crew.OutboxWatch(lab.workers)
        self._nights: dict[Caller, str] = {}
        self._listed: dict[str, Caller] = {}  # every job that a team was ever told of
        self._views: dict[Caller, dict[str, object]] = {}

    def broken_promises(self, seconds: float) -> Iterator[str]:
        yield from self._await_health()
        crew.equip(self._lab, self._operator)
        yield from self._await_health()
        is_over = threading.Event()
        with ThreadPoolExecutor() as pool:
            try:
                pool.submit(self._watch.keep_looking, is_over)
                self._start_nights(seconds)
                setbacks = pool.submit(lambda: [*self._follow_the_counts(is_over)])
                self._strike_until(time.monotonic() + seconds)
                yield from self._await_quiet()
            finally:
                is_over.set()
        yield from setbacks.result()
        yield from self._check_the_nights()
        yield from self._compare_views("at the end")
        self._restart(self._lab.coordinators)
        yield from self._compare_views("after a restart")
        (red, night), (blue, _), _ = self._nights.items()
        yield from checks.a_stranger_sees_nothing(red, night, blue)
        yield from self._lose_the_checkpoint_and_restore()
        yield from self._check_the_nights()
        yield from checks.a_packed_trace_is_minimized(red, night, self._rng)
        yield from self._damage_a_pack(red, night)

    def _start_nights(self, seconds: float) -> None:
        topology, seed = load_topology("mesh:4"), self._rng.randrange(2**32)
        for name, chance in _CHANCES.items():
            team, target = (
                self._operator.for_team(name),
                material.tripwire("tripwire", [topology.links[0]], chance),
            )
            wanted = {"target": target, "topologies": {"mesh:4": topology}, "events": 150}
            request = msgspec.json.encode(wanted | {"seconds": seconds, "seed": seed})
            self._nights[team] = team.json("/v1/nights?key=tonight", request)["job"]

    def _follow_the_counts(self, is_over: threading.Event) -> Iterator[str]:
        before: dict[str, tuple[int, ...]] = {}
        while not is_over.wait(2):
            for team, night in self._nights.items():
                report = team.json(f"/v1/nights/{night}")
                job, failures = report["job"], sum(count for _, count in report["bugs"])
                now = job["version"], job["night"].get("packed", 0), failures
                if any(new < old for new, old in zip(now, before.get(night, now), strict=True)):
                    yield f"B7: night {night} went back from {before[night]} to {now}"
                before[night] = now
                self._listed |= {each["job"]: team for each in team.jobs()}

    def _strike_until(self, end_s: float) -> None:
        lab, rng = self._lab, self._rng
        while time.monotonic() < end_s:
            with ThreadPoolExecutor() as pool:
                fault, own_rng = rng.choice(crew.FAULTS), random.Random(rng.random())
                worker = rng.choice(lab.workers)
                strikes = [pool.submit(crew.strike, worker, fault, self._watch, own_rng)]
                for machines in rng.sample([lab.stores, lab.coordinators], rng.choice((1, 1, 2))):
                    victims = rng.sample(machines, rng.choice((1, 2)))
                    how = rng.choice(("kill", "pause")), rng.uniform(0, 13)
                    strikes.append(pool.submit(_take_away, victims, *how))
                print(f"{time.strftime('%X')} {fault} {worker.name}", flush=True)
            for each in strikes:
                each.result()
            time.sleep(rng.uniform(4, 14))

    def _await_health(self) -> Iterator[str]:
        if not self._lab.await_health(self._recorder, may_workers_rest=True):
            yield "R3: the farm has not become whole"

    def _await_quiet(self) -> Iterator[str]:
        yield from self._await_health()
        if not until(lambda: not self._watch.waiting(), 60):
            yield f"R4: workers have not handed in {self._watch.waiting()}"
        time.sleep(10)  # the last packs are checked by no job that could be waited for
        for job in checks.await_the_jobs(self._operator):
            if job["state"] not in ("done", "duplicate"):
                yield f"J11: job {job['job']} is {job['state']}: {job['reason']}"
        time.sleep(_ARCHIVING_S)

    def _check_the_nights(self) -> Iterator[str]:
        archived = self._listed.keys() - {job["job"] for job in self._operator.jobs()}
        print(f"{len(archived)} jobs have been archived", flush=True)
        for job in archived:
            yield from checks.an_archived_job_is_whole(self._listed[job], job)
        for team, night in self._nights.items():
            if _CHANCES[team.name]:
                yield from checks.every_trace_is_kept_and_counted(team, night, self._watch)
            else:
                yield from checks.a_sound_build_has_no_failure(team, night, self._watch)

    def _compare_views(self, when: str) -> Iterator[str]:
        print(f"{time.strftime('%X')} comparing the coordinators {when}", flush=True)
        for team, night in self._nights.items():
            for url in team.urls:
                view = checks.view_of(team, night, url)
                first = self._views.setdefault(team, view)
                if differing := [key for key in first | view if first.get(key) != view.get(key)]:
                    path = self._lab.folder / f"{team.name} {when}.json"
                    path.write_text(json.dumps([first, view]))
                    yield f"J61: {when}, {url} tells {team.name} otherwise of {differing}"

    def _restart(self, machines: list[Machine]) -> None:
        _take_away(machines, "kill", 0)

    def _lose_the_checkpoint_and_restore(self) -> Iterator[str]:
        lab, backup = self._lab, self._lab.folder / "disks" / "backup"
        if (done := lab.operate("backup", str(backup))).returncode:
            yield f"S12: the backup failed: {done.stdout}{done.stderr}"
            return
        query = "SELECT record FROM appends WHERE log = 'checkpoint'"
        with closing(sqlite3.connect(f"file:{backup}/ledger.sqlite?immutable=1", uri=True)) as rows:
            pointers = b"".join(record for (record,) in rows.execute(query))
        copies = [it for it in self._blobs() if it.name.partition(".")[0].encode() in pointers]
        if not copies:
            yield "J61 is untried: the farm has made no checkpoint"
        _damage(copies)
        self._restart(lab.coordinators)
        yield from self._compare_views("with a damaged checkpoint")
        for store in lab.stores:
            store.kill()
        for store in lab.stores:
            store.disk.wipe()
            store.start()
        lab.operate("stores", "--wait", "60")
        if (done := lab.operate("restore", str(backup), "--replace", "--keep-secrets")).returncode:
            yield f"S12: the restore failed: {done.stdout}{done.stderr}"
        yield from self._await_health()
        yield from self._compare_views("after a restore")

    def _damage_a_pack(self, team: Caller, night: str) -> Iterator[str]:
        """Its traces must outlast two bad copies. With no good one, the farm must own up."""
        packed = checks.packed_ids(team, night)
        trace = self._rng.choice(packed)
        marks = b"winnow pack 1", trace.rpartition("-")[2].encode()

        def copies() -> list[Path]:
            return [it for it in self._blobs() if all(mark in it.read_bytes() for mark in marks)]

        _damage(copies()[1:])
        yield from checks.every_trace_is_kept_and_counted(team, night, self._watch)
        yield from self._await_health()
        _damage(copies())
        for each in packed:
            is_lost = each.rpartition("-")[0] == trace.rpartition("-")[0]
            if (status := team.status_of(f"/v1/traces/{each}")) != (503 if is_lost else 200):
                yield f"S8: with the pack of {trace} lost, {each} gets {status}"
        backup = self._lab.operate("backup", str(self._lab.folder / "disks" / "second-backup"))
        if backup.returncode != 3:
            yield f"S21: a backup that lacks a pack exits with {backup.returncode}"

    def _blobs(self) -> list[Path]:
        return [path for store in self._lab.stores for path in store.disk.folder.glob("blobs/??/*")]


def _damage(files: list[Path]) -> None:
    for path in files:
        path.write_bytes(path.read_bytes()[:-20] + bytes(20))


def _take_away(machines: list[Machine], fault: str, seconds: float) -> None:
    print(f"  {fault} {' '.join(it.name for it in machines)} for {seconds:.0f} s", flush=True)
    for machine in machines:
        (machine.kill if fault == "kill" else machine.pause)()
    time.sleep(seconds)
    for machine in machines:
        (machine.start if fault == "kill" else machine.resume)()


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m chaos.flooded", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=5, help="of the nights")
    parser.add_argument("--folder", type=Path, help="by default, out/chaos/SEED-TIME")
    arguments, is_isolated = parser.parse_args(), isolate()
    default = Path("out/chaos", f"{arguments.seed}-{time.strftime('%H%M%S')}")
    lab = Lab((arguments.folder or default).resolve(), 4, is_isolated)
    edited_copy(HASTE, lab.folder / "src")
    os.environ["PYTHONPATH"] = str(lab.folder / "src")
    broken = 0
    with closing(Recorder(lab.folder / FILE_NAME)) as recorder, lab.running(recorder):
        for each in Trial(lab, recorder, arguments.seed).broken_promises(60 * arguments.minutes):
            print(f"BROKEN {each}", flush=True)
            broken += 1
    print(f"{broken} broken. The requests and the nodes' logs are in {lab.folder}")
    for machine in () if broken else lab.machines:
        machine.disk.discard()
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
