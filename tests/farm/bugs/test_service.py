"""Decisions and webhooks on several coordinators, while those crash and lose their answers."""

import asyncio
import hashlib
import hmac
import json
import random
from collections import Counter

import httpx
import pytest

from tests.farm.bugs.failures import failure, save
from tests.farm.simulation.world import Node, World
from tests.farm.storage.access.memory import Contents, Faults, MemoryStorage
from winnow.diagnosis.record import digest
from winnow.farm.bugs.records import LOG, FixCheck
from winnow.farm.bugs.service import Triage
from winnow.farm.config import Webhook
from winnow.farm.frontend.webhook import keep_announcing
from winnow.farm.records.catalog import Catalog
from winnow.farm.storage.access.interface import StoreError
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import Build

SHAPES = [f"shape {number}" for number in range(6)]
BUGS = [digest("dead-link", shape) for shape in SHAPES]
JOBS = [failure(f"job{number}", SHAPES[number % 6]) for number in range(30)]


def new_triage(contents: Contents, faults: Faults | None = None) -> Triage:
    ledger = MemoryStorage(contents, faults or Faults()).ledger
    return Triage(ledger, Catalog(ledger))


@pytest.mark.parametrize("seed", range(20))
def test_decisions_take_effect_once_and_every_coordinator_sees_the_same(seed: int) -> None:
    chance, contents = random.Random(seed), Contents()

    def start() -> Triage:
        return new_triage(contents, Faults(chance, max_delay_s=0.002, unknown_share=0.2))

    coordinators = [start() for _ in range(3)]
    made: dict[str, str] = {}  # by key

    async def decide(key: str, job: str, other: str) -> None:
        """As a client does: the same request again and again, until it has an answer."""
        reader = new_triage(contents)
        await reader.refresh()
        bug, into = reader.sorter.bug_of(job), reader.sorter.bug_of(other)
        assert bug and into
        is_split = chance.random() < 0.5
        while True:
            at = chance.randrange(3)
            triage = coordinators[at]
            request = (
                triage.split(bug, (job,), key, "test")
                if is_split
                else triage.merge(bug, into, key, "test")
            )
            try:
                made[key] = (await asyncio.wait_for(request, chance.uniform(0, 0.1))).bug
            except BadInputError:
                return
            except (StoreError, TimeoutError):
                coordinators[at] = start()
            else:
                await reader.refresh()
                assert reader.sorter.bug_of(job) == reader.sorter.resolve(made[key])
                return

    async def story() -> None:
        await save(MemoryStorage(contents).ledger, *JOBS)
        jobs = chance.sample([job.job for job in JOBS], 24)
        pairs = zip(jobs[:12], jobs[12:], strict=True)
        await asyncio.gather(*(decide(f"key{at}", *pair) for at, pair in enumerate(pairs)))
        views = []
        for triage in (*coordinators, new_triage(contents)):
            await triage.refresh()
            views.append(triage.sorter.bugs(0))
        assert all(view == views[0] for view in views)
        assert sum(bug.failures for bug in views[0]) == len(JOBS)

    World(seed).run(story())
    keys = [json.loads(append.entries[0])["key"] for append in contents.logs[LOG]]
    assert len(keys) == len(set(keys)) > 0


def test_two_merges_that_would_make_a_circle_make_one_bug() -> None:
    async def story() -> None:
        contents = Contents()
        await save(MemoryStorage(contents).ledger, *JOBS[:2])
        one, other = new_triage(contents), new_triage(contents)
        await asyncio.gather(
            one.merge(BUGS[0], BUGS[1], "a", "test"), other.merge(BUGS[1], BUGS[0], "b", "test")
        )
        await one.refresh()
        assert [bug.failures for bug in one.sorter.bugs(0)] == [2]

    asyncio.run(story())


class Receiver:
    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.heard: list[httpx.Request] = []
        self.is_up = True
        self.delay_s = 0.0
        client = httpx.AsyncClient
        transport = httpx.MockTransport(self._answer)
        monkeypatch.setattr(httpx, "AsyncClient", lambda **_: client(transport=transport))

    @property
    def bugs(self) -> Counter[str]:
        return Counter(request.headers["Idempotency-Key"] for request in self.heard)

    async def _answer(self, request: httpx.Request) -> httpx.Response:
        if not self.is_up:
            return httpx.Response(502)
        self.heard.append(request)
        await asyncio.sleep(self.delay_s)
        return httpx.Response(200)


def announcing(node: Node) -> None:
    assert node.coordinator is not None
    webhook = Webhook(url="http://chat.test/hook", secret="shared")
    node.machine.run(keep_announcing(node.coordinator, webhook, "http://farm.test"))


def test_each_new_bug_is_announced_once_and_signed_although_the_receiver_was_down(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, receiver = World(1), Receiver(monkeypatch)

    async def story() -> None:
        await world.start(coordinators=3, workers=0)
        for node in world.coordinators:
            announcing(node)
        receiver.is_up = False
        await save(MemoryStorage(world.contents).ledger, *JOBS, failure("x", None, state="failed"))
        await asyncio.sleep(100)
        receiver.is_up = True
        await asyncio.sleep(200)

    world.run(story())
    assert receiver.bugs == Counter(BUGS)
    request = receiver.heard[0]
    signature = hmac.new(b"shared", request.content, hashlib.sha256).hexdigest()
    assert request.headers["X-Winnow-Signature"] == f"sha256={signature}"
    news = json.loads(request.content)
    assert news["url"] == f"http://farm.test/bugs/{news['bug']['bug']}"


def test_the_webhook_tells_of_a_fix_and_a_return_in_order_though_it_was_down(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, receiver = World(1), Receiver(monkeypatch)

    async def story() -> None:
        await world.start(coordinators=3, workers=0)
        for node in world.coordinators:
            announcing(node)
        await save(MemoryStorage(world.contents).ledger, JOBS[0])
        await asyncio.sleep(20)
        receiver.is_up = False
        for check in (FixCheck("fixed", "v2", "", "2"), FixCheck("still-there", "v3", "", "3")):
            await new_triage(world.contents).note_check(BUGS[0], check, check.build, "test")
            await asyncio.sleep(20)
        receiver.is_up = True
        await asyncio.sleep(200)

    world.run(story())
    news = [json.loads(request.content) for request in receiver.heard]
    assert [each["event"] for each in news] == ["new-bug", "fixed", "came-back"]
    assert news[2]["text"].startswith("Came back in build v3")
    assert len(receiver.bugs) == 3


@pytest.mark.parametrize("seed", range(5))
def test_no_announcement_is_lost_when_coordinators_crash(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, receiver = World(seed), Receiver(monkeypatch)
    receiver.delay_s = 1.0

    async def story() -> None:
        await world.start(coordinators=3, workers=0)
        for node in world.coordinators:
            announcing(node)
        for job in JOBS[:6]:
            await save(MemoryStorage(world.contents).ledger, job)
            await asyncio.sleep(world.chance.uniform(0, 4))
            at = world.chance.randrange(3)
            world.coordinators[at].machine.is_dead = True
            world.coordinators[at] = world.new_coordinator()
            announcing(world.coordinators[at])
        await asyncio.sleep(60)
        heard = receiver.bugs
        assert heard.keys() == set(BUGS)
        await asyncio.sleep(300)
        assert receiver.bugs == heard

    world.run(story())


def test_a_return_is_told_though_an_earlier_false_one_was_split_off(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, receiver = World(1), Receiver(monkeypatch)

    def events() -> list[str]:
        return [json.loads(request.content)["event"] for request in receiver.heard]

    async def story() -> None:
        await world.start(coordinators=3, workers=0)
        for node in world.coordinators:
            announcing(node)
        ledger, triage = MemoryStorage(world.contents).ledger, new_triage(world.contents)

        async def fail_in(version: str, at_s: float) -> str:
            build = Build(version, f"v{version}")
            await save(ledger, failure(f"job{version}", "shape", at_s, build=build))
            await asyncio.sleep(30)
            await triage.refresh()
            return triage.bug("job1").state

        await fail_in("1", ledger.unix_s() - 1000)
        await triage.note_check("job1", FixCheck("fixed", "v2", "", "2"), "check", "test")
        await asyncio.sleep(30)
        assert await fail_in("3", ledger.unix_s() + 1) == "came-back"
        assert events() == ["new-bug", "fixed", "came-back"]
        await triage.split("job1", ("job3",), "it is another bug", "test")
        assert triage.bug("job1").state == "fixed"
        await asyncio.sleep(300)
        before = len(events())
        assert await fail_in("4", ledger.unix_s() + 1) == "came-back"
        await asyncio.sleep(300)
        assert "came-back" in events()[before:], (
            f"the bug went from fixed to came-back in v4, but the webhook has heard only {events()}"
        )
        keys = [request.headers["Idempotency-Key"] for request in receiver.heard]
        assert keys[-1] not in keys[:before], "the receiver would take it for a copy"

    world.run(story())


@pytest.mark.parametrize(("named", "with_roads"), [(("one", "two"), False), (("one",), True)])
def test_no_split_takes_a_bugs_last_failure_along(named: tuple[str, ...], with_roads: bool) -> None:
    """A duplicate follows its result, and so do the other results of a road that is split off."""
    jobs = [
        failure("one", "flap"),
        failure("two", "flap"),
        failure("duplicate", None, state="duplicate", duplicate_of="one"),
    ]

    async def story() -> None:
        contents = Contents()
        await save(MemoryStorage(contents).ledger, *jobs)
        triage = new_triage(contents)
        await triage.refresh()
        bug = triage.bug("one")
        assert bug.failures == 3
        with pytest.raises(BadInputError, match="no failure of its own"):
            await triage.split(bug.bug, named, "all", "test", with_roads)
        await triage.split(bug.bug, ("one",), "some", "test")
        assert triage.sorter.bug_of("two") == bug.bug

    asyncio.run(story())


def test_no_split_takes_the_last_failure_of_a_bug_from_which_one_was_moved() -> None:
    async def story() -> None:
        contents = Contents()
        jobs = failure("one", "flap"), failure("moved", "flap"), failure("other", "reboot")
        await save(MemoryStorage(contents).ledger, *jobs)
        triage = new_triage(contents)
        made = await triage.split("one", ("moved",), "by hand", "test")
        await triage.merge(made.bug, "other", "by hand", "test")
        bug = triage.sorter.bug_of("one")
        await triage.split("other", ("moved",), "by a fix", "test", with_roads=True)
        assert triage.sorter.bug_of("one") == bug

    asyncio.run(story())


def test_the_retention_spares_the_originals_of_the_bugs_that_a_split_would_make() -> None:
    """A merge can be undone, and a fix splits off each road that still fails."""
    jobs = [
        failure("smallest", "flap", pattern="one", inputs=1),
        failure("larger", "flap", pattern="one"),
        failure("other-road", "reboot", pattern="one"),
        failure("merged", "flap", pattern="two"),
        failure("merged-later", "flap", 200, pattern="two"),
        failure("duplicate", None, state="duplicate", duplicate_of="smallest"),
        failure("split-off", None, state="not-certified"),
        failure("unsorted", None, state="not-certified"),
    ]

    async def spared() -> list[str]:
        contents = Contents()
        await save(MemoryStorage(contents).ledger, *jobs)
        triage = new_triage(contents)
        made = await triage.split("dead-link", ("split-off",), "key", "test")
        for bug in (made.bug, "merged"):
            await triage.merge(bug, "smallest", "key", "test")
        return [job.job for job in jobs if triage.is_original_of_a_bug(job.trace or "")]

    assert asyncio.run(spared()) == ["smallest", "other-road", "merged", "split-off"]
