"""No one machine's clock decides anything. `chaos/aimed/clocks.py` tries that on a real farm."""

import asyncio
import itertools
import re
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

import winnow.farm
from bench.farm.standin import TARGET, TOPOLOGY, Planted, standin_trace
from tests.farm.storage.access.memory import MemoryStorage
from tests.minimize.planted import Bug
from winnow.farm.bugs.records import Checked, Entry, FixCheck
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.storage.access.clock import FarmClock
from winnow.minimize.search import Limits
from winnow.trace.file import encode_trace, parse_trace

YEAR_S = 365 * 86_400
# The files that may read their own machine's wall clock, and why that does no harm.
OWN_CLOCKS = {
    "storage/access/clock.py": "it stands in until the stores have been heard",
    "storage/ledger/store.py": "a store tells its time",
    "storage/ledger/voter.py": "so does one that is fenced for an operator's word",
    "storage/blobs/folder.py": "it dates tombstones, and either store's clock can keep a copy",
    "storage/machines/keys.py": "`winnow configure` dates a key, and has no farm to ask",
    "operate/store_list.py": "it dates zones too, and never before their last revision",
    "operate/certificates.py": "a certificate lasts ten years",
    "operate/configure.py": "it refuses an expired certificate, as TLS would by the same clock",
    "runtime/expiry.py": "it only warns of such a certificate",
    "records/tokens.py": "a restore dates its revocations, and nothing reads that date",
    "operate/folder_storage.py": "there is only one machine",
    "frontend/web/html.py": "a page says how long ago something was",
    "tickets/github.py": "a client times a pause by it, if GitHub's answer has no date",
}


def _clock_of(errors_s: tuple[float, ...]) -> FarmClock:
    clock = FarmClock()
    for number, error_s in enumerate(errors_s):
        clock.hear(f"store{number}", time.time() + error_s, time.monotonic(), time.monotonic())
    return clock


@pytest.mark.parametrize(("heard", "wrong"), [(3, 1), (4, 1), (5, 1), (5, 2)])
def test_wrong_clocks_are_outvoted(heard: int, wrong: int) -> None:
    for errors_s in itertools.product((-YEAR_S, YEAR_S), repeat=wrong):
        clock = _clock_of((*errors_s, *[0] * (heard - wrong)))
        assert clock.unix_s() == pytest.approx(time.time(), abs=60)
        assert "its clock is" in clock.complaint_about("store0")
        assert not clock.complaint_about("store2")


def test_two_stores_do_not_set_the_time() -> None:
    assert not _clock_of((YEAR_S, 0)).is_set.is_set()


def test_an_answer_that_waited_while_we_were_frozen_does_not_set_the_time_back() -> None:
    clock = _clock_of((0, 0, 0))
    for number in range(3):
        clock.hear(f"store{number}", time.time() - 900, time.monotonic() - 901, time.monotonic())
    assert clock.unix_s() == pytest.approx(time.time(), abs=60)


def test_nothing_else_of_a_store_or_a_coordinator_reads_a_wall_clock() -> None:
    folder = Path(winnow.farm.__file__).parent
    readers = {
        str(path.relative_to(folder))
        for path in folder.rglob("*.py")
        if re.search(r"time\.time(_ns)?\b|\.(utc)?now\(|\.today\(", path.read_text())
    }
    # No time that a worker tells is acted on.
    assert {each for each in readers if not each.startswith("worker/")} <= set(OWN_CLOCKS)


@pytest.mark.parametrize(
    ("is_a_finding", "error_s", "is_of_after_the_fix", "state"),
    [
        (True, +YEAR_S, False, "fixed"),
        (True, -YEAR_S, True, "came-back"),
        (False, +YEAR_S, False, "fixed"),
        (False, 0, True, "came-back"),
    ],
)
def test_the_clock_that_dated_a_trace_does_not_reopen_a_bug(
    is_a_finding: bool, error_s: float, is_of_after_the_fix: bool, state: str
) -> None:
    """The second failure is of a build that the farm has not seen, so its date decides."""

    async def story() -> str:
        coordinator = Coordinator("test", MemoryStorage(), 0.1, Limits())
        frontend, sorter = coordinator.frontend, coordinator.triage.sorter
        first = standin_trace(Planted(Bug(5, ()), 1.0), "look", "run")

        async def record(key: str) -> tuple[str, bytes]:
            plan = CampaignPlan(TARGET, TOPOLOGY)
            (campaign,) = await frontend.start_campaign(plan, range(1), 10, key, "me")
            trace = parse_trace(first)
            target = replace(trace.header.target, env={"ANOTHER": "build"})
            header = replace(trace.header, target=target, started_unix_s=time.time() + error_s)
            return campaign, encode_trace(replace(trace, header=header))

        job = str((await frontend.submit(first, "first", True, "me")).job)
        campaign, second = await record("before")
        await coordinator.triage.refresh()
        bug = str(sorter.bug_of(job))
        fixed = Checked(bug, FixCheck("fixed", "v2", "", "2" * 64))
        sorter.take_entry(Entry("key", "me", time.time(), fixed))
        if is_of_after_the_fix:
            campaign, second = await record("after")
        if is_a_finding:
            await frontend.take_finding(campaign, await coordinator.storage.blobs.put(second))
        else:
            await frontend.submit(second, "second", True, "me")
        await coordinator.triage.refresh()
        return sorter.bug(bug, 0).state

    assert asyncio.run(story()) == state
