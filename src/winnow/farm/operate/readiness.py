"""Starts a local farm's nodes, and waits until the farm can be used."""

import asyncio
import contextlib
import functools
import ssl
import time
from collections.abc import Mapping, Sequence

import httpx
from msgspec.structs import replace

from winnow.farm.config import Access, BucketConfig, Identity
from winnow.farm.operate.local import LocalFarm, Node
from winnow.farm.storage.access.calls import OTHER_RELEASE, Caller, Report
from winnow.farm.storage.access.interface import UnavailableError
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.access.monitor import lack_of_room
from winnow.trace.errors import BadInputError

READY_S = 60.0
# The stores check the ledger as they start, and the coordinators read it. They get time for that
# too, as if all of it together went at this rate.
SLOWEST_LEDGER_BYTES_PER_S = 1e6
LEAST_WAIT_S = 1.0
# Once the farm is usable, how long to wait for the last stores. One that has to fetch all its blobs
# again may take much longer, and is not waited for.
STRAGGLERS_S = 15.0
_NO_WRITES = "it can take no trace"  # as when the bucket refuses the keys that a store began with


class NotReadyError(Exception):
    """A local farm did not become usable. The text says what each node is waiting for."""


async def hear_from_stores(access: Access, wait_s: float) -> dict[str, Report]:
    """Polls the stores until all serve and lack no data, or the time is up.

    Returns their last reports. It also waits for the machines that the file has yet to bring in.
    """
    deadline_s = time.monotonic() + max(wait_s, LEAST_WAIT_S)
    async with contextlib.aclosing(Caller(access)) as caller:
        caller.learn(Members.of(access))
        caller.declared_sole = access.sole
        while True:
            reports = await caller.reports(caller.access.stores)
            is_hopeless = any(report.detail == OTHER_RELEASE for report in reports.values())
            if all_whole(caller.access, reports) or is_hopeless or time.monotonic() > deadline_s:
                return reports
            await asyncio.sleep(0.1)


def as_reported(access: Access, reports: Mapping[str, Report]) -> Access:
    """Adds the changes that the stores know of, and this file does not.

    A zone that has no revision stays, unless `winnow configure` has set a later one.
    """
    stores = tuple(
        replace(it, zone_revision=it.zone_revision or 3) for it in access.stores if it.zone
    )
    listed, lists = Members.of(access), (report.members for report in reports.values())
    farm = functools.reduce(Members.merged_with, lists, Members()).with_the_zones_in(listed)
    return listed.merged_with(Members(stores)).merged_with(farm).applied_to(access)


def all_whole(access: Access, reports: Mapping[str, Report]) -> bool:
    """Whether every store serves and lacks nothing, and a trace can go to three machines."""
    is_each_whole = sum(report.is_whole for report in reports.values()) == len(access.stores)
    is_spread = access.has_bucket or access.crowded_host is None
    return is_each_whole and is_spread and lack_of_room(access, reports) is None


def awaiting_a_restart(access: Access, reports: Mapping[str, Report]) -> list[str] | None:
    """The stores that may never be whole until they are restarted with another configuration.

    It is None unless all serve and all the others are whole, which makes a restart safe. Room does
    not matter for that: a restart takes none, and may be what frees it.
    """
    if sum(report.is_serving for report in reports.values()) < len(access.stores):
        return None
    unwhole = {name: report.detail for name, report in reports.items() if not report.is_whole}
    is_curable = (
        access.has_bucket and detail.startswith(_NO_WRITES) for detail in unwhole.values()
    )
    return list(unwhole) if all(is_curable) else None


async def require_no_other_release(farm: LocalFarm) -> None:
    """Raises BadInputError if the farm runs a release that could not read our configuration."""
    access = farm.config().coordinator.access
    async with contextlib.aclosing(Caller(access)) as caller:
        reports = await caller.reports(access.stores) if farm.has_a_store_running() else {}
    if any(report.detail == OTHER_RELEASE for report in reports.values()):
        raise BadInputError(
            f"the farm in {farm.folder} runs another release of Winnow"
            f" (`winnow down --dir {farm.folder}` stops it)"
        )


async def renew_the_buckets_keys(farm: LocalFarm, given: BucketConfig) -> bool:
    """Puts the keys of `given` in store.json, if they are new and can do all that is needed.

    It then stops the stores, for `bring_up` to start them with those. Returns whether it did.
    """
    from winnow.farm.storage.blobs.bucket import BlobBucket  # its library takes 16 MB

    store = farm.config().store
    assert store.bucket is not None
    renewed = replace(store.bucket, access_key=given.access_key, secret_key=given.secret_key)
    if not given.access_key or renewed == store.bucket:
        return False
    try:
        await BlobBucket(renewed, store.access.farm_id).require_to_be_let_in()
    except UnavailableError:
        return False
    farm.stop([node for node in farm.nodes() if node.role == "store"])
    with farm.changing_the_config() as config:
        config.store.bucket = renewed
    return True


async def bring_up(farm: LocalFarm, wanted: Sequence[Node]) -> None:
    """Starts these nodes, and returns once the farm can be used. Raises NotReadyError otherwise.

    A node that someone has paused is left so, and is not waited for.
    """
    config = farm.config()
    access = config.coordinator.access
    trust = _trusting(config.coordinator.identity, access.authority)
    first_pids = {node.name: node.pid for node in farm.nodes()}
    ledger_s = farm.ledger_size_bytes() / SLOWEST_LEDGER_BYTES_PER_S
    farm.start(wanted)
    deadline_s = time.monotonic() + READY_S + ledger_s
    usable_since_s = None
    async with (
        contextlib.aclosing(Caller(access)) as caller,
        httpx.AsyncClient(verify=trust, trust_env=False, timeout=2) as http,
    ):
        caller.learn(Members.of(access))
        while True:
            await asyncio.sleep(0.15)
            nodes = [node for node in farm.nodes() if node.name in {each.name for each in wanted}]
            if dead := [node for node in nodes if not node.alive]:
                _restart_or_give_up(farm, dead, first_pids)
                continue
            reports = await caller.reports(access.stores)
            serving = {
                name for name, report in reports.items() if report.is_serving and report.takes_blobs
            }
            awake = [node for node in nodes if not node.paused]
            late_stores = {
                node.name: _describe(reports.get(node.name))
                for node in awake
                if node.role == "store" and node.name not in serving
            }
            late_coordinators = {
                node.name: complaint
                for node in awake
                if node.role == "coordinator"
                and (complaint := await _probe(http, config.coordinator.url_of(node.name)))
            }
            has_quorum = sum(store.name in serving for store in access.voters) >= access.quorum
            if has_quorum and not late_coordinators:
                usable_since_s = usable_since_s or time.monotonic()
                # While one store is paused, the others cannot know that they lack nothing.
                is_whole = awake != nodes or all(each.is_whole for each in reports.values())
                has_waited = time.monotonic() - usable_since_s > STRAGGLERS_S
                if (is_whole and not late_stores) or has_waited:
                    return
            elif time.monotonic() > deadline_s:
                late = late_stores | late_coordinators
                late |= {node.name: "paused" for node in nodes if node.paused}
                reasons = (f"{name}: {reason}" for name, reason in late.items())
                raise NotReadyError("\n  ".join(["the farm is not ready:", *reasons]))


def _trusting(identity: Identity | None, authority: str | None) -> ssl.SSLContext:
    """The coordinators' certificate may be the operator's own, from an authority that is unknown
    here, and for names that only users call. One that is running may still have the farm's.
    """
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    for certificates in filter(None, (identity.certificate if identity else None, authority)):
        context.load_verify_locations(cadata=certificates)
    return context


def _restart_or_give_up(farm: LocalFarm, dead: Sequence[Node], first_pids: dict[str, int]) -> None:
    """Gives up if a node that we started has died, and starts any other dead node again.

    Such a node was killed just before `bring_up` began, and still looked alive then.
    """
    for node in dead:
        if node.pid != first_pids.get(node.name):
            log = farm.log_of(node.name)
            last_lines = log.read_text(errors="replace").splitlines()[-3:]
            raise NotReadyError("\n  ".join([f"{node.name} exited; {log} ends:", *last_lines]))
    farm.start(dead)


def _describe(report: Report | None) -> str:
    if report is None:
        return "does not answer"
    return f"{report.state}: {report.detail}" if report.detail else report.state


async def _probe(http: httpx.AsyncClient, url: str) -> str | None:
    """What is wrong with the coordinator at this URL, if anything."""
    try:
        response = await http.get(f"{url}/health")
    except httpx.HTTPError:
        return "does not answer"
    return None if response.status_code == httpx.codes.OK else response.text[:300]
