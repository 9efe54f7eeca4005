"""The program of one coordinator: its scheduling, its HTTP server, and its housekeeping."""

import asyncio
import gc
import logging
import os
import socket
import sys
import uuid
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from winnow.farm.config import CoordinatorConfig, Identity, load_config
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.coordinator.processes import FurtherProcesses, own_sessions
from winnow.farm.coordinator.upgrading import stop_earlier_coordinators
from winnow.farm.frontend.api.app import make_app
from winnow.farm.frontend.api.connections import Server
from winnow.farm.frontend.webhook import keep_announcing
from winnow.farm.nights.checker import Checkers
from winnow.farm.records.archive import archive_ended_jobs
from winnow.farm.records.catalog import JobRow
from winnow.farm.records.checkpoint import Checkpointer, load_checkpoint
from winnow.farm.records.inventory import see_to_the_inventory
from winnow.farm.runtime import expiry, service
from winnow.farm.runtime.accepting import BACKLOG
from winnow.farm.runtime.tasks import keep_running
from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.access.client import ReplicatedStorage, connect
from winnow.farm.storage.access.interface import StoreError
from winnow.farm.storage.access.ledger import ReplicatedLedger
from winnow.minimize.search import Limits
from winnow.trace.errors import BadInputError

logger = logging.getLogger(__name__)

DAY_S = 86400
# A trace is saved a moment before the job that protects it from deletion, so it must last that
# long.
LEAST_RETENTION_S = 3600
SWEEP_EVERY_S = 600
ARCHIVE_EVERY_S = 20
ASK_FOR_CERTIFICATES_EVERY_S = 60
# Python's garbage collector runs after this many new objects. At its default of 700, it would go
# through the objects of each replay several times before they are dropped anyway.
COLLECT_EVERY = 20_000
# The event loop waits this long for the interpreter after each system call, while a thread plans.
SWITCH_THREADS_EVERY_S = 0.0005


async def serve(config_path: Path, name: str, folder: Path) -> None:
    config = load_config(config_path, CoordinatorConfig)
    session, head = own_sessions(name)
    listener = _listen(config, config_path, name) if session == head else None
    async with connect(config.access, folder) as storage:
        coordinator = Coordinator(
            session, storage, config.campaign_share, Limits(), config.trust_one_machine
        )
        coordinator.family.head = head
        coordinator.configured_names = tuple(each.name for each in config.coordinators)
        coordinator.catalog.load_checkpoint = partial(_begin_to_read, storage)
        coordinator.plan_in_threads()
        coordinator.idle_for = next_tick
        sys.setswitchinterval(SWITCH_THREADS_EVERY_S)
        app = make_app(
            coordinator,
            config.tokens,
            config.max_trace_bytes,
            config.access.password,
            config.rotation,
            config.access,
            config.serves_only_its_owner,
        )
        context = app.state.context
        context.with_the_present_stores = lambda access: storage.blobs.members.applied_to(access)
        further = FurtherProcesses(coordinator, config_path, name, folder)
        for_children, unix_socket = socket.socket(socket.AF_UNIX), f"winnow-{uuid.uuid4().hex}"
        for_children.bind(f"\0{unix_socket}")
        gc.freeze()
        gc.set_threshold(COLLECT_EVERY)
        duties = [
            coordinator.serve(),
            context.keep_watch(),
            coordinator.roster.keep(storage.bus, context.tokens),
            _start_afresh_if_replaced(storage.ledger, further),
            Server(app).serve([for_children]),
            Checkers(coordinator, context.tokens, unix_socket).keep(),
            _stop_if_outdated(storage.ledger),
            _keep_archiving(coordinator),
        ]
        if listener is not None:
            for log in (context.tokens.log, coordinator.roster.revocations):
                log.remember_in([folder, config_path.parent], config.access.farm_id)
            pem = _write_identity(config.identity, folder) if config.identity else None
            logger.info("coordinator %s listens at %s", session, listener.getsockname())
            duties += [
                Server(app, pem).serve([listener]),
                storage.keep_trying_the_blobs(),
                see_to_the_inventory(storage),
                further.keep_enough(config),
                _keep_dating_certificates(config, name, context.certificate_expiries),
            ]
        if config.webhook is not None:
            duties.append(keep_announcing(coordinator, config.webhook, config.url_of(name)))
        if config.retention_days is not None:
            duties.append(_keep_sweeping(coordinator, config.retention_days))
        await keep_running(*duties)


async def _begin_to_read(storage: ReplicatedStorage) -> tuple[Iterator[list[JobRow]], int]:
    await stop_earlier_coordinators(storage.ledger)
    return await load_checkpoint(storage)


async def _start_afresh_if_replaced(ledger: ReplicatedLedger, further: FurtherProcesses) -> None:
    """Restarts this coordinator once an operator has restored the farm's records from a backup.

    All that it holds in memory came from the old records, and may no longer be true.
    """
    await ledger.is_replaced.wait()
    logger.warning("the ledger was replaced by an operator, so this coordinator starts again")
    further.stand_down()
    os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


async def _stop_if_outdated(ledger: ReplicatedLedger) -> None:
    await ledger.is_outdated.wait()
    logger.error("a newer Winnow has written records that this one cannot read: upgrade it")
    os._exit(2)


def _listen(config: CoordinatorConfig, config_path: Path, name: str) -> socket.socket:
    addresses = {each.name: each for each in config.coordinators}
    if name not in addresses:
        raise BadInputError(f"{config_path}: no coordinator {name} (it has {', '.join(addresses)})")
    host, port = config.listen or addresses[name].host, addresses[name].port
    try:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        return socket.create_server((host, port), family=family, backlog=BACKLOG)
    except OSError as error:
        raise BadInputError(f"cannot listen at {host}:{port}: {error.strerror}") from error


def _write_identity(identity: Identity, folder: Path) -> Path:
    path = folder / "identity.pem"
    path.touch(mode=0o600)
    path.write_text(f"{identity.key}\n{identity.certificate}")
    return path


async def _keep_dating_certificates(
    config: CoordinatorConfig, name: str, expiries: dict[str, float]
) -> None:
    """Keeps `expiries` filled with when this coordinator's and the stores' certificates expire."""
    if config.identity is not None:
        expiries[name] = expiry.expiry_of(config.identity.certificate)
    servers = {}
    if (authority := config.access.authority) is not None:
        expiries["authority"] = expiry.expiry_of(authority, of_any=True)
        servers = {store.name: (store.host, store.blob_port) for store in config.access.stores}
    while True:
        expiries |= await expiry.expiries_at(servers)
        await asyncio.sleep(ASK_FOR_CERTIFICATES_EVERY_S)


async def _keep_archiving(coordinator: Coordinator) -> None:
    """Moves what has ended out of the ledger, to keep that small, and makes its checkpoints.

    Only the live coordinator whose name sorts first does this.
    """
    checkpointer = Checkpointer(coordinator.storage)
    while True:
        await asyncio.sleep(ARCHIVE_EVERY_S)
        if coordinator.homes()[:1] == [coordinator.session]:
            try:
                await archive_ended_jobs(coordinator.storage)
                await coordinator.nights.archive_spot_checks()
                await checkpointer.catch_up()
            except StoreError as error:
                logger.warning("the histories of ended jobs must wait: %s", error)
            except Exception:
                logger.exception("the histories of ended jobs could not be archived")


async def _keep_sweeping(coordinator: Coordinator, retention_days: float) -> None:
    """Deletes the traces that are older than the retention."""
    retention_s = max(retention_days * DAY_S, LEAST_RETENTION_S)

    def is_kept(trace: str) -> bool:
        return any(team.is_original_of_a_bug(trace) for team in coordinator.triage.of_all())

    while True:
        try:
            await coordinator.triage.refresh()  # the farm's time is known only after a read
            older_than_unix_s = coordinator.storage.ledger.unix_s() - retention_s
            if deleted := await coordinator.frontend.registry.sweep(older_than_unix_s, is_kept):
                logger.info("deleted %d traces that were past the retention", deleted)
            is_first = coordinator.homes()[:1] == [coordinator.session]
            if is_first and (deleted := await coordinator.packs.sweep(older_than_unix_s)):
                logger.info("deleted %d packs that were past the retention", deleted)
        except StoreError as error:
            logger.warning("old traces must wait: %s", error)
        except Exception:
            logger.exception("old traces could not be deleted")
        await asyncio.sleep(SWEEP_EVERY_S)


if __name__ == "__main__":
    service.main(serve)
