"""A flooded night with real outboxes, packs and coordinators, in simulated time."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from bench.farm.flooding import CAUSES, MISTAKES, FloodPerformer, planted_bug, serve_agent
from bench.farm.standin import Planted, standin_trace
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.test_night import _jobs, _report, world  # noqa: F401 (a fixture)
from tests.farm.simulation.test_night_accounts import REQUEST, _ended, _start
from tests.farm.simulation.world import Node, World
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.frontend.duplicates import list_duplicates, unpack_duplicates
from winnow.farm.intake.pack_intake import PackIntake
from winnow.farm.messages import Audit, Audited, Found, Outcome, Task
from winnow.farm.model.jobs import NotFoundError, Receipt
from winnow.farm.model.teams import Commission
from winnow.farm.nights import pack_sorting
from winnow.farm.nights.complaints import remarks_on
from winnow.farm.operate.named_blobs import NamedBlobs, blobs_in_archive
from winnow.farm.packs.counts import read_counts
from winnow.farm.packs.file import MAGIC, looks_of, make_pack
from winnow.farm.records.night_accounts import summed
from winnow.farm.records.night_log import Entry, PackSaved
from winnow.farm.worker.node import Permit
from winnow.farm.worker.outbox import Outbox
from winnow.minimize.search import Limits
from winnow.trace.file import parse_cover
from winnow.trace.hashing import blob_id

# ruff: noqa: F811


class Flood:
    """Machines of four workers, on which every run fails after about two seconds."""

    def __init__(self, world: World, folder: Path) -> None:
        self.found: set[str] = set()
        self.next_bug: Callable[[str], Planted] = lambda host: self.bug("common")
        self._world = world
        self._folder = folder

    def bug(self, name: str) -> Planted:
        return planted_bug(name, self._world.chance, replay_s=0.5)

    async def start(self, coordinators: int = 3) -> None:
        self._world.workers += map(self.machine, "abcd")
        await self._world.start(coordinators, workers=0)

    def machine(self, host: str) -> Node:
        machine, storage = self._world._new_machine("worker")

        def draw() -> bytes:
            trace = standin_trace(self.next_bug(host), "flood", str(len(self.found)))
            self.found.add(blob_id(trace))
            return trace

        session, outbox = f"{host}.agent.{machine.name}", self._folder / host
        serving = serve_agent(session, storage, outbox, 4, draw, 2.0, self._world.chance)
        return Node(machine, storage.faults, machine.run(serving))


@pytest.fixture
def flood(world: World, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Flood:
    monkeypatch.setattr("os.fsync", lambda _: None)  # no disk loses power here
    monkeypatch.setattr("winnow.farm.nights.leading.ENTRIES_IN_A_VOLUME", 40)
    return Flood(world, tmp_path)


async def _packed_ids(farm: Coordinator) -> list[str]:
    await farm.triage.refresh()
    ids: list[str] = []
    for bug in farm.triage.sorter.bugs(0):
        after = None
        while page := await list_duplicates(farm, farm.triage, bug.bug, after, 97):
            ids, after = ids + page, page[-1]
    return ids


async def _require_each_failure_once(world: World, flood: Flood, night: str) -> None:
    async def fetch_all(farm: Coordinator) -> list[str]:
        return [blob_id(await farm.packs.trace(each)) for each in await _packed_ids(farm)]

    alone = [job.trace for job in _jobs(world, "minimize") if not job.unpacked_from]
    kept = [*await world.ask(fetch_all, patience_s=300), *alone]
    assert len(kept) == len(flood.found) and set(kept) == flood.found
    for _ in range(5):  # at whichever coordinator
        report = await _report(world, night)
        assert sum(times for _, times in report.bugs) == report.failing_runs == len(kept)
        assert sum(bug.failures for bug, _ in report.bugs) == len(kept)
        assert not report.missing_failures


def test_a_flood_is_counted_under_its_bug_with_few_jobs_and_every_trace_is_kept(
    world: World, flood: Flood
) -> None:
    async def story() -> None:
        await flood.start()
        night = await _start(world, replace(REQUEST, seconds=400))
        report = await _ended(world, night)
        assert report.verdict and report.verdict.name == "failed" and not report.verdict.complaints
        await asyncio.sleep(120)
        await _require_each_failure_once(world, flood, night)
        assert [bug.state for bug, _ in (await _report(world, night)).bugs] == ["new"]
        assert len(_jobs(world, "minimize")) < len(flood.found) / 15
        kept = [
            it
            for it in world.contents.logs[f"night.{night}"]
            if it.version not in world.contents.dropped
        ]
        assert [len(append.entries) for append in kept] == [1], "its log is archived"

    world.run(story())


@pytest.mark.parametrize("seed", range(3))
def test_each_packed_failure_counts_once_though_nodes_die_and_writes_go_unanswered(
    world: World, flood: Flood, seed: int
) -> None:
    world.chance.seed(seed)

    async def story() -> None:
        await flood.start()
        night = await _start(world, replace(REQUEST, seconds=300))
        while world.now_s < 320:
            for node in (*world.coordinators, *world.workers):
                node.faults.unknown_share, node.faults.lost_share = 0.1, 0.05
            victim, at = world.chance.choice(world.coordinators), world.chance.randrange(4)
            victim.machine.is_paused = True
            await asyncio.sleep(world.chance.uniform(5, 25))
            victim.machine.is_dead = world.chance.random() < 0.5
            if victim.machine.is_dead:
                world.coordinators[world.coordinators.index(victim)] = world.new_coordinator()
            else:
                victim.machine.resume()
            world.workers[at].machine.is_dead = True
            world.workers[at] = flood.machine("abcd"[at])
        for node in (*world.coordinators, *world.workers):
            node.faults.unknown_share = node.faults.lost_share = 0
        await _ended(world, night)
        await asyncio.sleep(200)
        await _require_each_failure_once(world, flood, night)

    world.run(story())


def test_a_coordinator_that_never_listed_bugs_gives_the_latest_status_of_packed_failures(
    world: World, flood: Flood
) -> None:
    async def compare(farm: Coordinator) -> None:
        await farm.triage.refresh()
        known = [*farm.catalog.stand_ins.values()]
        other = Coordinator("other", farm.storage, 0.1, Limits())
        assert known
        for like in known:
            assert (await other.frontend.status(like.job)).version >= like.version

    async def story() -> None:
        await flood.start(coordinators=1)
        await _start(world, replace(REQUEST, seconds=150))
        await asyncio.sleep(70)
        await world.ask(compare)

    world.run(story())


async def _lost_traces(world: World, flood: Flood) -> set[str]:
    kept = [*await world.ask(_packed_ids, 60), *(it.trace or "" for it in _jobs(world, "minimize"))]
    return {it[:16] for it in flood.found} - {it.rpartition("-")[2][:16] for it in kept}


def test_a_machine_that_is_destroyed_in_a_flood_takes_at_most_one_trace_for_each_worker(
    world: World, flood: Flood
) -> None:
    async def story() -> None:
        await flood.start()
        night = await _start(world, replace(REQUEST, seconds=150))
        await asyncio.sleep(95)
        world.workers.pop().machine.is_dead = True
        report, lost = await _ended(world, night), await _lost_traces(world, flood)
        assert len(lost) <= min(4, report.missing_failures + report.lost_reports)

    world.run(story())


def test_a_night_says_that_it_lacks_traces_though_a_coordinator_died_with_reports_of_others(
    world: World, flood: Flood, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The farm then has more traces than it has heard of, so no count can show the loss."""
    send, stranded = Outbox.send, set[str]()

    async def strand_two(outbox: Outbox, night: str, trace: bytes) -> Receipt | None:
        if len(stranded) == 2:
            return await send(outbox, night, trace)
        stranded.add(blob_id(trace)[:16])
        await asyncio.sleep(2)
        if len(stranded) == 2 and (machine := current_machine()):
            machine.is_dead = True
        return None

    async def story() -> None:
        await flood.start(coordinators=1)
        night = await _start(world, replace(REQUEST, seconds=200))
        await asyncio.sleep(100)
        world.coordinators.pop().machine.is_dead = True
        world.coordinators.append(world.new_coordinator())
        await asyncio.sleep(40)
        monkeypatch.setattr(Outbox, "send", strand_two)
        report, lost = await _ended(world, night), await _lost_traces(world, flood)
        assert report.job.night is not None
        reported = summed([*report.job.night.leases.values()]).outcomes.count("violated")
        assert reported <= report.failing_runs and stranded <= lost
        assert 2 <= report.missing_failures <= len(lost)
        assert len(lost) <= report.missing_failures + report.lost_reports
        assert report.verdict and any("The farm lacks" in it for it in report.verdict.complaints)
        assert any("lost 1 coordinator" in it for it in remarks_on(report))

    world.run(story())


def test_a_bug_that_comes_once_in_a_flood_has_its_result_within_three_minutes(
    world: World, flood: Flood
) -> None:
    async def story() -> None:
        await flood.start()
        await _start(world)
        await asyncio.sleep(150)
        bugs = iter(["new"])
        flood.next_bug = lambda host: flood.bug(next(bugs, "common"))
        await asyncio.sleep(180)
        (job,) = (it for it in _jobs(world, "minimize") if it.inputs == CAUSES["new"])
        assert job.state == "done" and job.unpacked_from

    world.run(story())


def test_a_spot_check_lists_a_bug_whose_first_guesses_are_those_of_the_common_one(
    world: World, flood: Flood, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("winnow.farm.scheduling.backlog.LISTED_SAMPLES", 2)

    async def story() -> None:
        await flood.start(coordinators=1)
        night = await _start(world)
        await asyncio.sleep(200)
        flood.next_bug = lambda host: flood.bug("look-alike" if host < "d" else "common")
        report = await _ended(world, night)
        (hidden,) = (bug for bug, _ in report.bugs if bug.inputs == CAUSES["look-alike"])
        assert world.job(hidden.job).is_spot_check
        await asyncio.sleep(60)
        await _require_each_failure_once(world, flood, night)

    world.run(story())


def test_failures_that_two_bugs_explain_are_each_sorted_by_a_few_replays(
    world: World, flood: Flood
) -> None:
    truth: Counter[int] = Counter()

    def two_alike_and_then_a_third(_host: str) -> Planted:
        name = "look-alike" if truth.total() % 3 else "common"
        name = "new" if truth.total() >= 110 else name
        truth[CAUSES[name]] += 1
        return flood.bug(name)

    async def story() -> None:
        flood.next_bug = two_alike_and_then_a_third
        await flood.start(coordinators=1)
        report = await _ended(world, await _start(world, replace(REQUEST, seconds=120)))
        counted = {bug.inputs: times for bug, times in report.bugs if bug.state != "unsorted"}
        assert counted.keys() == truth.keys()
        assert all(counted[each] <= truth[each] for each in truth)
        alone = [job for job in _jobs(world, "minimize") if not (job.unpacked_from or job.replays)]
        assert counted[CAUSES["common"]] + counted[CAUSES["look-alike"]] >= 110 - len(alone)

    world.run(story())


def test_no_failure_is_counted_on_the_word_of_a_machine_whose_first_guesses_are_false(
    world: World, flood: Flood
) -> None:
    lies: list[Planted] = []

    async def story() -> None:
        await flood.start(coordinators=1)
        night = await _start(world, replace(REQUEST, seconds=300))
        await asyncio.sleep(150)
        hidden = flood.bug("new")
        lies.append(replace(hidden, first_guess=MISTAKES["common"], true_guess=hidden.first_guess))
        flood.next_bug = lambda host: lies.pop() if lies else flood.bug("common")
        await _ended(world, night)
        await asyncio.sleep(200)
        assert CAUSES["new"] in [bug.inputs for bug, _ in (await _report(world, night)).bugs]
        await _require_each_failure_once(world, flood, night)

    world.run(story())


def test_each_trace_of_a_shared_pack_is_checked_elsewhere_and_a_lie_spoils_only_its_machines(
    world: World, flood: Flood, monkeypatch: pytest.MonkeyPatch
) -> None:
    perform, save = FloodPerformer.perform, PackIntake._save
    checkers: dict[tuple[str, int], set[object]] = defaultdict(set)

    async def note_checks(self: FloodPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = await perform(self, task, permit)
        if isinstance(task.work, Audit) and outcome == Audited():
            for at in task.work.in_pack:
                checkers[task.work.file, at].add(current_machine())
        return outcome

    async def save_slowly(*given: Any) -> None:
        await asyncio.sleep(1)
        await save(*given)

    async def story() -> None:
        await flood.start(coordinators=1)
        night = await _start(world, replace(REQUEST, seconds=70))
        await asyncio.sleep(50)
        lies = [replace(flood.bug("common"), true_guess=MISTAKES["new"])]
        flood.next_bug = lambda host: lies.pop() if lies and host == "c" else flood.bug("common")
        await _ended(world, night)
        counts, _ = await world.ask(lambda farm: read_counts(farm.storage.ledger, night))
        machines = {host: it.machine for host, it in zip("abcd", world.workers, strict=True)}
        first, blamed, shared = 0, set[str](), 0
        while first < counts.read_up_to:
            entries, first = await world.ask(partial(_entries_from, night, first))
            for number, pack in entries.items():
                if isinstance(pack, PackSaved):
                    rejected = counts.rejected.get(number, [])
                    blamed.update(pack.finders[at] for at in rejected)
                    shared += len({*pack.finders}) > 1
                    for at in pack.but_for(rejected):
                        assert checkers[pack.key, at] - {machines[pack.finders[at]]}
        assert shared and blamed == {"c"}

    monkeypatch.setattr(FloodPerformer, "perform", note_checks)
    monkeypatch.setattr(PackIntake, "_save", save_slowly)
    world.run(story())


async def _entries_from(night: str, first: int, farm: Coordinator) -> tuple[dict[int, Entry], int]:
    return await farm.nights.log_of(night).entries_from(first)


def test_a_night_with_too_many_kinds_of_failure_still_counts_and_keeps_them_all(
    world: World, flood: Flood, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(pack_sorting, "_MOST_BYTES_OF_CLASSES", (1500, 3000))

    async def story() -> None:
        await flood.start(coordinators=1)
        night = await _start(world, replace(REQUEST, seconds=200))
        report = await _ended(world, night)
        assert {bug.state for bug, _ in report.bugs} == {"new", "unsorted"}
        await _require_each_failure_once(world, flood, night)

    world.run(story())


def test_an_agent_that_is_told_to_stop_hands_in_the_traces_that_it_was_gathering(
    world: World, flood: Flood
) -> None:
    async def story() -> None:
        await flood.start(coordinators=1)
        night = await _start(world, replace(REQUEST, seconds=150))
        await asyncio.sleep(95)
        world.workers.pop().serving.cancel()
        await _ended(world, night)
        await _require_each_failure_once(world, flood, night)

    world.run(story())


def test_an_ephemeral_agent_that_is_told_to_stop_waits_out_an_outage_with_its_traces(
    world: World, flood: Flood
) -> None:
    async def story() -> None:
        spot = flood.machine("a_spot_0123456789ab-0123456789abc")
        await world.start(coordinators=1, workers=0)
        await _start(world, replace(REQUEST, seconds=150))
        await world.until(lambda: flood.found, within_s=60)
        world.coordinators.pop().machine.is_dead = True
        await asyncio.sleep(3)
        spot.serving.cancel()
        await asyncio.sleep(60)
        await world.start(coordinators=1, workers=0)
        await world.until(spot.serving.done, within_s=60)
        assert {job.trace for job in _jobs(world, "minimize")} == flood.found

    world.run(story())


def test_packed_duplicates_get_jobs_for_the_check_of_a_fix_and_still_count_once(
    world: World, flood: Flood
) -> None:
    async def story() -> None:
        await flood.start(coordinators=1)
        night = await _start(world, replace(REQUEST, seconds=60))
        await _ended(world, night)
        await asyncio.sleep(200)
        ((bug, _),) = (await _report(world, night)).bugs
        assert len(_jobs(world, "minimize")) < len(flood.found) / 2
        while await world.ask(lambda it: unpack_duplicates(it, it.triage, bug.bug), 60):
            await world.ask(lambda it: it.triage.refresh())
        assert {job.trace for job in _jobs(world, "minimize")} == flood.found
        assert {job.state for job in _jobs(world, "minimize")} == {"done", "duplicate"}
        report = await _report(world, night)
        assert [(bug.failures, times) for bug, times in report.bugs] == [(len(flood.found),) * 2]

    world.run(story())


def test_a_backup_needs_every_pack_until_the_retention_deletes_it(
    world: World, flood: Flood
) -> None:
    def named() -> NamedBlobs:
        blobs = NamedBlobs()
        for append in world.contents.appends:
            if append.version not in world.contents.dropped:
                blobs.take(append)
        for archive in blobs.archives:
            blobs.take_archive(archive, blobs_in_archive(world.contents.blobs[archive]))
        return blobs

    def packs() -> set[str]:
        return {blob for blob, data in world.contents.blobs.items() if data.startswith(MAGIC)}

    async def story() -> None:
        await flood.start(coordinators=1)
        night = await _start(world, replace(REQUEST, seconds=150))
        await asyncio.sleep(100)
        early = packs()
        await asyncio.sleep(2)
        assert early and early <= named().all()
        assert not await world.ask(lambda farm: farm.packs.sweep(world.now_s))
        ended_unix_s = (await _ended(world, night)).job.ended_unix_s or 0
        await asyncio.sleep(100)
        all_packs, ids = packs(), await world.ask(_packed_ids)
        assert not await world.ask(lambda farm: farm.packs.sweep(ended_unix_s))
        assert all_packs <= named().all() <= world.contents.blobs.keys()

        assert await world.ask(lambda farm: farm.packs.sweep(world.now_s)) == len(all_packs)
        assert not packs() and all_packs == named().deleted()
        assert named().all() <= world.contents.blobs.keys()
        with pytest.raises(NotFoundError, match="past the retention"):
            await world.ask(lambda farm: farm.packs.trace(ids[0]))
        assert (await _report(world, night)).failing_runs == len(flood.found)

    world.run(story())


def test_a_teams_packed_failures_are_among_its_own_bugs_only(world: World, flood: Flood) -> None:
    async def counts(farm: Coordinator) -> list[int]:
        await farm.triage.refresh()
        sorters = (farm.triage.of(team).sorter for team in ("default", "red"))
        return [sum(bug.failures for bug in sorter.bugs(0)) for sorter in sorters]

    async def story() -> None:
        await flood.start(coordinators=1)
        request, red = replace(REQUEST, seconds=60), Commission("red")
        night = await world.ask(
            lambda it: it.nights.start(request, "k", "", world.now_s, commission=red)
        )
        await _ended(world, night.job)
        assert await world.ask(counts) == [0, len(flood.found)]
        assert {job.team for job in _jobs(world, "minimize")} == {"red"}

    world.run(story())


def test_a_pack_that_comes_after_its_night_is_counted_though_its_coordinator_then_dies(
    world: World, flood: Flood
) -> None:
    async def story() -> None:
        await flood.start()
        night = await _start(world, replace(REQUEST, seconds=60))
        await _ended(world, night)
        await asyncio.sleep(120)
        before = (await _report(world, night)).failing_runs
        trace = standin_trace(flood.bug("common"), "flood", "late")
        pack = make_pack(night, [(trace, looks_of(parse_cover(trace)))])
        found = Found("a.agent.late", night, blob_id(pack), is_pack=True, enclosed=pack)
        taker, *others = world.coordinators
        world.coordinators = [taker]
        await world.ask(lambda farm: farm._take_finding(found))
        taker.machine.is_dead, world.coordinators = True, others
        await asyncio.sleep(120)
        assert (await _report(world, night)).failing_runs == before + 1

    world.run(story())
