"""Looks after a server that has joined the others, until it has to be stopped."""

import asyncio
import contextlib
import logging
import math
import random
import time
from collections.abc import Callable

from winnow.farm.config import QUORUM
from winnow.farm.launcher import raft_log, standing
from winnow.farm.launcher.blocks import seconds_since_written, snapshot_sequence
from winnow.farm.launcher.disk import EVERYTHING, Disk
from winnow.farm.launcher.scrub import ReplicaFiles, Scrub
from winnow.farm.launcher.server import Monitor, RaftState, Replica, stream_settings
from winnow.farm.launcher.standing import STUCK_S
from winnow.farm.store.bus import BEACON, BEACON_EVERY_S
from winnow.farm.store.interface import StoreError
from winnow.farm.store.links import Link, NoAnswerError
from winnow.farm.store.roll_call import Report
from winnow.farm.store.streams import LEDGER, Group, Stream

CHECK_EVERY_S = 0.5
NEWEST_BLOCKS_EVERY_S = 2.0
SCRUB_REST_S = 20.0
LEADERLESS_S = 60.0

logger = logging.getLogger(__name__)


class StopServerError(Exception):
    """The server must stop. It starts again once it is admitted again."""

    def __init__(self, reason: str, suspect: str | None = None) -> None:
        super().__init__(reason)
        self.suspect = suspect  # the stream whose files may be at fault, or EVERYTHING


class DeadEndError(StopServerError):
    """A Raft log ends in writes that a later leader has overruled (see `standing`)."""


def ledger_with_holes(replicas: dict[str, Replica]) -> set[str]:
    """Nothing is deleted from the ledger, so counting tells whether NATS has dropped any of it."""
    ledger = replicas.get(LEDGER)
    return {LEDGER} if ledger and ledger.messages != ledger.last_sequence else set()


class Watch:
    def __init__(
        self,
        bus: Link,
        group: Group,
        monitor: Monitor,
        disk: Disk,
        others: Callable[[], list[Report]],
        dead_end_s: float,
    ) -> None:
        self.began_s = time.monotonic()
        self.caught_up = False
        self.replicas: dict[str, Replica] = {}
        self.applied_terms: dict[str, int] = {}
        self.ledger_lost = 0
        self._bus = bus
        self._name = bus.name
        self._group = group
        self._monitor = monitor
        self._disk = disk
        self._others = others
        self._has_routes = False
        self._cache_is_bad = False
        self._led_at_s = self.began_s
        self._silent_at_s = -math.inf  # when the server last failed to say how far it is
        self._leaderless_s = LEADERLESS_S * random.uniform(1, 2)  # so that stores take turns
        self._behind_since: dict[str, tuple[int, float]] = {}
        self._pace = standing.Pace([stream.name for stream in group.streams])
        self._raft: dict[str, RaftState] = {}  # by stream; empty while the server does not answer
        self._dead_end_s = dead_end_s
        self._dead_ends = standing.DeadEnds()
        self._scrubbed: set[str] = set()
        self._files = {
            stream.name: ReplicaFiles(disk.stream_folder(stream.name)) for stream in group.streams
        }

    @property
    def in_touch(self) -> bool:
        return self._has_routes and len(self._others()) >= QUORUM - 1

    @property
    def leads(self) -> tuple[str, ...]:
        return tuple(
            name for name, replica in self.replicas.items() if replica.leader == self._name
        )

    @property
    def behind(self) -> tuple[str, ...]:
        others = self._others()
        superseded = {
            name
            for name, state in self._raft.items()
            if standing.is_superseded(name, state.last_term, others)
        }
        return tuple(sorted(superseded | self._pace.behind(time.monotonic())))

    def complaint(self) -> str:
        if not self.in_touch:
            return "it is in touch with too few other stores"
        if self.ledger_lost:
            return f"no store has a good copy of message {self.ledger_lost} of the ledger"
        if self._disk.damaged:
            return f"to be fetched afresh, being damaged: {', '.join(sorted(self._disk.damaged))}"
        if behind := self.behind:
            return f"behind the others in {', '.join(behind)}"
        return self.reason_to_restart or ""

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_beaconing())
            tasks.create_task(self._keep_checking_routes())
            tasks.create_task(self._keep_checking_replicas())
            async with asyncio.TaskGroup() as catching_up:
                for stream in self._group.streams:
                    catching_up.create_task(self._catch_up(stream))
            self.caught_up = True
            logger.info("caught up, and serving")
            tasks.create_task(self._keep_guarding_newest_blocks())
            # The ledger does not wait its turn behind hours of blobs.
            if self._group.ledger is not None:
                tasks.create_task(self._keep_scrubbing([self._group.ledger]))
            await self._keep_scrubbing(self._group.shelves)

    def _own(self, stream: Stream) -> Link:
        return next(link for link in stream.links if link.name == self._name)

    def _serving(self) -> list[Report]:
        return [other for other in self._others() if other.is_serving]

    async def _catch_up(self, stream: Stream) -> None:
        """Returns once the replica holds a barrier that was committed after the server started."""
        barrier = None
        lacked_at_s = time.monotonic()
        while True:
            with contextlib.suppress(StoreError, NoAnswerError):
                if barrier is None:
                    await self._create_if_new(stream)
                    barrier = await stream.barrier()
                return await stream.wait_for(self._own(stream), barrier)
            replica = self.replicas.get(stream.name)
            if barrier is None or replica is None or replica.last_sequence < barrier:
                lacked_at_s = time.monotonic()
            elif time.monotonic() - max(lacked_at_s, self._silent_at_s) > STUCK_S:
                # If NATS starts in the middle of catching up, and finds no leader for 5 s, it takes
                # itself for still starting ever after. It then votes, but answers no read.
                raise StopServerError(f"it has caught up with {stream.name}, yet answers no read")
            await asyncio.sleep(0.1)

    async def _create_if_new(self, stream: Stream) -> None:
        """A stream that anyone has ever had is never made again: it would come back empty."""
        is_known = stream.name in self.replicas or stream.name in self._disk.raft_groups
        if not is_known and not any(stream.name in other.positions for other in self._others()):
            await stream.manage("CREATE", stream_settings(stream.name), timeout_s=0.5)

    async def _keep_beaconing(self) -> None:
        while True:
            with contextlib.suppress(NoAnswerError):
                if self.in_touch:
                    await self._bus.tell(BEACON)
            await asyncio.sleep(BEACON_EVERY_S)

    async def _keep_checking_routes(self) -> None:
        while True:
            try:
                self._has_routes = await self._monitor.stores_in_reach() >= QUORUM
            except NoAnswerError:
                self._has_routes = False
            await asyncio.sleep(CHECK_EVERY_S)

    async def _keep_checking_replicas(self) -> None:
        holed_before: set[str] = set()
        while True:
            try:
                self.replicas = await self._monitor.replicas()
                await self._take_standing()
            except NoAnswerError:
                self._raft = {}
                self._silent_at_s = time.monotonic()
            for name, replica in self.replicas.items():
                if replica.raft_group and replica.last_sequence:
                    self._disk.raft_groups[name] = replica.raft_group
                    await self._note_synced(name, replica.raft_group, replica.last_sequence)
            holed = ledger_with_holes(self.replicas)
            # Twice running, since a hole that the Raft log covers is mended on starting.
            if holed & holed_before:
                # At once, quorum or none: if it led, it would pass its holes on (see `recovery`).
                self._disk.note_dropped(holed)
                raise StopServerError("it dropped damaged messages of the ledger")
            holed_before = holed
            self._require_no_dead_end()
            await self._require_progress()
            self._require_leaders()
            await self._hand_over_damaged()
            self._restart_in_turn()
            await asyncio.sleep(CHECK_EVERY_S)

    async def _note_synced(self, stream: str, group: str, last_sequence: int) -> None:
        """A replica that has got past a snapshot has synced all of it (see `unfinished`)."""
        with contextlib.suppress(FileNotFoundError):
            snapshot = await asyncio.to_thread(snapshot_sequence, self._disk.raft_folder(group))
            if last_sequence > snapshot:
                self._disk.synced[stream] = snapshot

    async def _take_standing(self) -> None:
        positions = {name: replica.last_sequence for name, replica in self.replicas.items()}
        self._pace.compare(positions, self._others(), time.monotonic())
        states = await self._monitor.raft_states()
        groups = {name: group for name, group in self._disk.raft_groups.items() if group in states}
        self._raft = {name: states[group] for name, group in groups.items()}
        for name, state in self._raft.items():
            known = self.applied_terms.get(name, 0)
            if known < state.last_term:
                term = await self._applied_term(groups[name], state)
                self.applied_terms[name] = max(known, term)

    async def _applied_term(self, group: str, state: RaftState) -> int:
        if state.applied == state.last_index:
            return state.last_term
        folder = self._disk.raft_folder(group)
        try:
            term = await asyncio.to_thread(raft_log.term_at, folder, state.applied)
        except FileNotFoundError:
            return 0
        # Others drop their logs on this word, and a higher term can only be damage.
        return term if term <= state.last_term else 0

    def _require_no_dead_end(self) -> None:
        """This does not wait its turn: the quorum may be waiting for just this replica."""
        ages_s = self._dead_ends.ages_s(self._raft, self._others(), time.monotonic())
        for name, age_s in ages_s.items():
            if age_s >= self._dead_end_s:
                raise DeadEndError(f"its log of {name} ends in writes that were overruled")

    async def _require_progress(self) -> None:
        """NATS answers a failed write or a bad file by freezing a stream until a restart."""
        serving = self._serving()
        for stream in self._group.streams:
            replica = self.replicas.get(stream.name)
            position = replica.last_sequence if replica else 0
            ahead = sum(other.positions.get(stream.name, 0) > position for other in serving)
            last_position, since_s = self._behind_since.get(stream.name, (-1, 0.0))
            if ahead < QUORUM - 1 or position != last_position:
                self._behind_since[stream.name] = (position, time.monotonic())
            elif await self._is_stuck(stream.name, time.monotonic() - since_s):
                # If it has no routes, the fault is the network's and not the disk's.
                suspect = (stream.name if replica else EVERYTHING) if self.in_touch else None
                raise StopServerError(f"its replica of {stream.name} is stuck", suspect)

    async def _is_stuck(self, stream: str, unmoved_s: float) -> bool:
        if unmoved_s <= STUCK_S:
            return False
        if time.monotonic() - self._silent_at_s > STUCK_S:
            return True
        unwritten_s = {
            name: await asyncio.to_thread(seconds_since_written, self._disk.stream_folder(name))
            for name in self._files
        }
        return not standing.is_only_swamped(stream, unmoved_s, unwritten_s)

    def _require_leaders(self) -> None:
        """A last resort against faults in NATS itself, of which one has been seen."""
        if not self.in_touch or all(replica.leader for replica in self.replicas.values()):
            self._led_at_s = time.monotonic()
        elif time.monotonic() - self._led_at_s > self._leaderless_s:
            raise StopServerError("it is in touch with a quorum, yet a stream has had no leader")

    @property
    def reason_to_restart(self) -> str | None:
        if refillable := [name for name in self._disk.damaged if self._sources(name)]:
            return f"its replica of {refillable[0]} is damaged"
        return "it holds damage in memory that is mended on disk" if self._cache_is_bad else None

    def _sources(self, stream: str) -> list[str]:
        return [other.name for other in self._serving() if stream not in other.damaged]

    async def _hand_over_damaged(self) -> None:
        """The leader judges every compare-and-set, and is the source of every refill."""
        for stream in self._group.streams:
            sources = self._sources(stream.name)
            if stream.name in self._disk.damaged and stream.name in self.leads and sources:
                await stream.change_leader(to=sources[0])

    def _restart_in_turn(self) -> None:
        """One store at a time, and never one that the quorum needs."""
        serving = self._serving()
        is_next = all(self._name < other.name for other in serving if other.wants_restart)
        is_calm = len(serving) == len(self._others())
        current = sum(not other.behind for other in serving)
        if self.reason_to_restart and is_next and is_calm and current >= QUORUM:
            raise StopServerError(self.reason_to_restart)

    def _found_damaged(self, stream: str, evidence: str) -> None:
        if stream not in self._disk.damaged:
            logger.error("the replica of %s must be fetched afresh: %s", stream, evidence)
            self._disk.damaged.add(stream)

    async def _keep_guarding_newest_blocks(self) -> None:
        with contextlib.ExitStack() as stack:
            for files in self._files.values():
                stack.callback(files.close)
            while True:
                for name, files in self._files.items():
                    if await files.newest_has_changed():
                        self._found_damaged(name, "its newest block has changed on the disk")
                await asyncio.sleep(NEWEST_BLOCKS_EVERY_S)

    async def _keep_scrubbing(self, streams: list[Stream]) -> None:
        while True:
            for stream in streams:
                try:
                    await self._scrub(stream)
                except (StoreError, NoAnswerError, FileNotFoundError) as error:
                    logger.info("the scrub of %s was cut short: %s", stream.name, error)
            if len(self._scrubbed) == len(self._group.streams) and not self._disk.damaged:
                await self._disk.drop_set_aside()
            # What is lost may be on a store that is about to return.
            await asyncio.sleep(SCRUB_REST_S / 10 if self.ledger_lost else SCRUB_REST_S)

    async def _scrub(self, stream: Stream) -> None:
        lost = 0
        scrub = Scrub(stream, self._own(stream), self._files[stream.name])
        async for findings in scrub.one_pass():
            lost = max(lost, findings.lost)
            self.ledger_lost = max(self.ledger_lost, lost)
            self._cache_is_bad |= findings.cache_is_bad
            if findings.beyond_mending and not self._cache_is_bad:
                self._found_damaged(stream.name, "it lacks messages that others have")
        if stream.name == LEDGER:
            self.ledger_lost = lost
        self._scrubbed.add(stream.name)
