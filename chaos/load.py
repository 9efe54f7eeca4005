"""The clients of a run: those who submit jobs, campaigns and bulk traces, and those who read."""

import itertools
import random
import threading
import time
from collections import Counter, deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from chaos import material
from chaos.client import Access, Client
from chaos.history import BUILDER, FLOOD_TARGET, NOTES, PROBER, Call, Planted, Recorder, Submitted
from chaos.material import Specimen
from chaos.nightly import Nightly
from chaos.repeater import Repeater
from chaos.rhythm import RETRY_S, Rhythm
from chaos.webhook import Receiver

_RECENT = 60
# Such a search takes some 700 replays, and one is set aside after 400.
_LONG_WIRES = 46
_LONG_JOBS = 2
_POURERS = 4
_POURED_TRACE_BYTES = 3 * 2**20


class Mix(NamedTuple):
    jobs: int  # open at any time
    readers: int
    uploaders: int
    uploads_per_s: float  # on average, while the farm takes them
    campaign_gap_s: float
    has_kestrel: bool
    workers: int  # that it takes to keep up
    is_flood: bool = False  # all jobs look alike, a few are long, and bugs are merged and split
    repeaters: int = 0
    may_starve: bool = False  # it is for a small or busy machine, on which workers rightly rest


FULL = Mix(
    jobs=40,
    readers=50,
    uploaders=8,
    uploads_per_s=25,
    campaign_gap_s=5,
    has_kestrel=True,
    workers=12,
    repeaters=1,
)
LIGHT = Mix(
    jobs=3,
    readers=6,
    uploaders=2,
    uploads_per_s=6,
    campaign_gap_s=8,
    has_kestrel=False,
    workers=3,
    may_starve=True,
)
# Searches go before fuzzing, so among them a night hardly gets any of three workers.
NIGHTS = LIGHT._replace(jobs=0, campaign_gap_s=600)
# The full load starves its workers on fewer than eight cores. This one is judged as strictly.
HALF = FULL._replace(jobs=12, readers=20, uploaders=4, uploads_per_s=12, workers=6)
# A farm of this size has room for 64 jobs. The rest are probed, moved up and set aside.
FLOOD = FULL._replace(jobs=100, has_kestrel=False, is_flood=True)


class Load:
    def __init__(
        self, access: Access, recorder: Recorder, mix: Mix, seed: int, starts: Path
    ) -> None:
        self._access = access
        self._recorder = recorder
        self.mix = mix
        self._seed = seed
        self._starts = starts
        self._specimens = _specimens(seed, mix)
        self._rhythm = Rhythm(seed)
        self._is_over = self._rhythm.is_over
        self.await_acknowledgement = self._rhythm.await_acknowledgement
        self._clients: list[Future[None]] = []
        self.traces: list[str] = []
        self.jobs: list[str] = []
        self.builds: list[str] = []  # their blobs
        self.merged_bugs: list[str] = []
        self.receiver = Receiver(access.webhook, recorder, random.Random(seed))
        self._guests = itertools.count()  # numbers the clients that a plot brings in
        self.split_bugs: list[str] = []
        self.editing = threading.Lock()  # one client at a time may set and read bugs' notes
        self._look_alikes: list[str] = []  # in a flood, jobs of its one target

    def start(self) -> None:
        mix = self.mix
        nightly = Nightly(self._rhythm, self._recorder, self.traces, self.jobs, self._starts)
        repeater = Repeater(
            self._rhythm, self._recorder, self.traces, self._specimens[0], self._starts
        )
        roles: list[tuple[str, Callable[[Client], None], int]] = [
            ("author", self._submit_jobs, max(mix.jobs - 1, 0)),
            ("script", self._submit_jobs_by_command, 1),
            ("uploader", self._upload, mix.uploaders),
            ("campaigner", self._launch_campaigns, 1),
            ("reader", self._read, mix.readers),
            ("namesake", self._submit_variants, 1),
            ("lister", self._list_bugs, 1),
            (BUILDER, self._store_builds, 1),
            ("owl", nightly.run_nights, 1),
            ("rechecker", partial(nightly.replay_on_builds, self._specimens[1]), 1),
            ("repeater", repeater.run, mix.repeaters),
            # A merge would leave it open whose notes a bug should have.
            ("editor", self._edit_bugs, 0 if mix.is_flood else 1),
        ]
        if mix.is_flood:
            roles += [("plodder", self._submit_long_jobs, _LONG_JOBS), ("sorter", self._sort, 1)]
            roles += [
                (f"watcher{number}-", partial(self._watch, url), 1)
                for number, url in enumerate(self._access.urls)
            ]
        pool = ThreadPoolExecutor(sum(count for _, _, count in roles))
        for name, role, count in roles:
            for number in range(count):
                self._clients.append(pool.submit(self._act, f"{name}{number}", role))
        pool.shutdown(wait=False)

    def stop(self) -> None:
        self._is_over.set()
        self.receiver.is_flaky = False
        for client in self._clients:
            client.result()

    def pour(self, size_bytes: int, patience_s: float) -> None:
        """Submits this many bytes in large traces, beside the rest of the load."""
        deadline_s = time.monotonic() + patience_s

        def upload(client: Client) -> None:
            for key in itertools.islice(self._rhythm.keys(client), each_count):
                data = material.padded(self._specimens[0], client.rng, _POURED_TRACE_BYTES)
                while time.monotonic() < deadline_s:
                    if trace := client.submit(data, key, None).trace:
                        self.traces.append(trace)
                        break
                    time.sleep(RETRY_S)

        each_count = size_bytes // _POURED_TRACE_BYTES // _POURERS
        names = [f"pourer{next(self._guests)}" for _ in range(_POURERS)]
        with ThreadPoolExecutor(_POURERS) as pool:
            list(pool.map(partial(self._act, role=upload), names))

    def submit_job(self, specimen: Specimen, label: str, target: str | None = None) -> str | None:
        """Submits one more job, beside the rest of the load, and gives its id."""
        data = self._plant(specimen, label, target)
        with self.guest("author") as client:
            receipt = self._submit(client, partial(client.submit, data, label, label))
        return receipt.job if receipt else None

    def probe(self, traces: list[str], patience_s: float, store: Access | None = None) -> None:
        """Fetches each of these traces until it comes, or until none has come for a while.

        A store that is alone must be asked itself, since no coordinator can then check a token.
        """
        fetch = Client.fetch_copy if store else Client.fetch

        def fetch_all(client: Client) -> None:
            left, progress_s = deque(traces), time.monotonic()
            while left and time.monotonic() - progress_s < patience_s:
                if fetch(client, trace := left.popleft())[0].call.is_ok:
                    progress_s = time.monotonic()
                else:
                    left.append(trace)
                    time.sleep(0.05)

        self._act(f"{PROBER}{next(self._guests)}", fetch_all, store)

    def guest(self, role: str) -> closing[Client]:
        """A client for a plot to act with."""
        name = f"{role}-guest{next(self._guests)}"
        rng = random.Random(f"{self._seed} {name}")
        return closing(Client(name, self._access, self._recorder, rng))

    def _act(self, name: str, role: Callable[[Client], None], access: Access | None = None) -> None:
        rng = random.Random(f"{self._seed} {name}")
        client = Client(name, access or self._access, self._recorder, rng)
        try:
            role(client)
        finally:
            client.close()

    def _submit(self, client: Client, send: Callable[[], Submitted]) -> Submitted | None:
        receipts: list[Submitted] = []

        def send_and_keep() -> Call:
            answer = send()
            if answer.trace and not receipts:
                receipts.append(answer)
                self.traces.append(answer.trace)
                self.jobs += [answer.job] if answer.job else []
            return answer.call

        self._rhythm.insist(client, send_and_keep)
        return receipts[0] if receipts else None

    def _plant(self, specimen: Specimen, label: str, target: str | None = None) -> bytes:
        self._recorder.add(Planted(label, specimen.cause, specimen.is_certain))
        target = target or (FLOOD_TARGET if self.mix.is_flood else None)
        return specimen.labelled(label, self._starts, target)

    def _submit_jobs(self, client: Client) -> None:
        for key in self._rhythm.keys(client):
            self._see_through(client, client.rng.choice(self._specimens), key)

    def _submit_long_jobs(self, client: Client) -> None:
        """Submits long searches, but only while the farm is full, so that they must queue."""
        specimen = material.tripwire_specimen(client.rng, wires=_LONG_WIRES, flaps=10)
        while len(self.jobs) < self.mix.jobs and not self._is_over.wait(1):
            pass
        for key in self._rhythm.keys(client):
            self._see_through(client, specimen, key)

    def _submit_variants(self, client: Client) -> None:
        """Submits one crash of a new target, and once that is listed, another way to it."""
        for key in self._rhythm.keys(client):
            for number, specimen in enumerate(client.rng.sample(self._specimens[:2], 2)):
                self._see_through(client, specimen, f"{key}-{number}", f"{FLOOD_TARGET}-{key}")
                client.list_bugs()

    def _see_through(
        self, client: Client, specimen: Specimen, key: str, target: str | None = None
    ) -> None:
        data = self._plant(specimen, key, target)
        receipt = self._submit(client, partial(client.submit, data, key, key))
        if receipt and receipt.job:
            self._look_alikes += [] if target else [receipt.job]
            self._follow(client, receipt.job, data)

    def _follow(self, client: Client, job: str, original: bytes) -> None:
        cancel_at_s = time.time() + client.rng.uniform(0, 30) if client.rng.random() < 0.06 else 0
        examined = None
        while not self._is_over.wait(client.rng.uniform(0.5, 2.5)):
            is_due = 0 < cancel_at_s < time.time()
            status = (client.cancel(job) if is_due else client.poll(job)).status
            if status is None:
                continue
            if status.result != examined:
                examined = status.result
                client.examine(job, original)
            if client.rng.random() < 0.3:
                client.inspect(job)
            if not status.is_open:
                return

    def _submit_jobs_by_command(self, client: Client) -> None:
        for key in self._rhythm.keys(client):
            data = self._plant(client.rng.choice(self._specimens), key)
            receipt = self._submit(client, partial(client.submit_by_command, data, key, key))
            while receipt and receipt.job and not self._is_over.wait(5):
                status = client.poll_by_command(receipt.job).status
                if status and not status.is_open:
                    break

    def _upload(self, client: Client) -> None:
        """Submits traces that need no job, in bursts with long pauses between them."""
        mean_gap_s = self.mix.uploaders / self.mix.uploads_per_s
        for key in self._rhythm.keys(client):
            data = material.bulk_trace(self._specimens[0], client.rng)
            self._submit(client, partial(client.submit, data, key, None))
            if client.rng.random() < 0.1:
                self._is_over.wait(client.rng.expovariate(0.1 / mean_gap_s))

    def _launch_campaigns(self, client: Client) -> None:
        for key in self._rhythm.keys(client):
            request, count = material.campaign_request(key, client.rng)
            self._rhythm.insist(client, partial(self._launch, client, request, key, count))
            self._is_over.wait(client.rng.expovariate(1 / self.mix.campaign_gap_s))

    def _launch(self, client: Client, request: bytes, key: str, count: int) -> Call:
        answer = client.launch(request, key, key, count)
        self.jobs += answer.jobs
        return answer.call

    def _watch(self, url: str, client: Client) -> None:
        """Lists the running jobs at one coordinator, over and over.

        There is one such client for each, so a frozen coordinator cannot hide that a job was set
        aside.
        """
        client.urls = (url,)
        while not self._is_over.wait(2):
            client.list_running_jobs()

    def _list_bugs(self, client: Client) -> None:
        while not self._is_over.wait(client.rng.uniform(0, 4)):
            client.list_bugs()

    def _edit_bugs(self, client: Client) -> None:
        """Sets titles, tickets and other notes on bugs.

        Only one bug in four is ever muted, since the webhook need not be told of a muted bug.
        """
        for key in self._rhythm.keys(client):
            if bugs := client.list_bugs().bugs:
                bug = client.rng.choice(sorted(bugs)[:8])
                notes = [note for note in NOTES if note != "muted" or int(bug, 16) % 4 == 0]
                with self.editing:
                    client.follow(bug)
                    self._rhythm.insist(
                        client, partial(client.edit, bug, client.rng.choice(notes), key)
                    )
                    client.follow(bug)
            self._is_over.wait(client.rng.uniform(0, 3))

    def _store_builds(self, client: Client) -> None:
        def store(name: str) -> Call:
            answer = client.store_build(msgspec.json.encode(material.tripwire(name, [])), name)
            self.builds += [answer.blob] if answer.blob else []
            return answer.call

        for key in self._rhythm.keys(client):
            self._rhythm.insist(client, partial(store, key))
            client.list_builds()
            self._is_over.wait(client.rng.uniform(0, 4))

    def _sort(self, client: Client) -> None:
        """Merges and splits bugs. One client does both, so that the two cannot race."""
        used: set[str] = set()
        for key in self._rhythm.keys(client):
            self._merge(client, key, used)
            self._split(client, key)
            for bugs in filter(None, (self.merged_bugs, self.split_bugs)):
                client.follow(client.rng.choice(bugs))
            self._is_over.wait(client.rng.uniform(0, 4))

    def _merge(self, client: Client, key: str, used: set[str]) -> None:
        """Merges two bugs. No bug takes part twice, so it is certain where each id should lead."""
        unused = sorted(set(client.list_bugs().bugs) - used - set(self.split_bugs))
        if len(unused) < 2:
            return
        bug, into = client.rng.sample(unused, 2)
        used |= {bug, into}
        self.merged_bugs.append(bug)
        is_merged = self._rhythm.insist(client, partial(client.merge, bug, into, key))
        client.follow(bug)
        if is_merged and client.rng.random() < 0.5:
            self._is_over.wait(client.rng.uniform(0, 10))
            self._rhythm.insist(client, partial(client.undo_merge, bug, into, key))
            client.follow(bug)

    def _split(self, client: Client, key: str) -> None:
        """Splits off a failure whose bug has another like it, since a bug must keep one failure."""
        bug, shapes = client.commonest_bug()
        ours = {job: shapes[job] for job in self._look_alikes if job in shapes}
        counts = Counter(ours.values())
        if twins := [job for job, shape in ours.items() if counts[shape] > 1]:
            self._rhythm.insist(
                client, partial(self._split_off, client, bug, client.rng.choice(twins), key)
            )
            client.follow(bug)

    def _split_off(self, client: Client, bug: str, job: str, key: str) -> Call:
        answer = client.split_off(bug, job, key)
        if answer.bug:
            self.split_bugs.append(answer.bug)
            client.follow(answer.bug)
        return answer.call

    def _read(self, client: Client) -> None:
        """Reads statuses and traces, mostly the newest. Readers differ thirtyfold in their pace."""
        rng = client.rng
        mean_gap_s = rng.choice((0.1, 0.5, 1.0, 1.0, 3.0))
        while not self._is_over.wait(rng.expovariate(1 / mean_gap_s)):
            choice = rng.random()
            if not self.jobs or not self.traces or choice < 0.02:
                client.list_jobs(limit=_RECENT)
            elif choice < 0.12:
                client.fetch(_recent(self.traces, rng))
            elif choice < 0.15:
                client.inspect(_recent(self.jobs, rng))
            else:
                client.poll(_recent(self.jobs, rng))


def _recent(ids: list[str], rng: random.Random) -> str:
    if rng.random() < 0.1:
        return rng.choice(ids)
    return ids[-1 - int(min(len(ids), _RECENT) * rng.random() ** 2)]


def _specimens(seed: int, mix: Mix) -> list[Specimen]:
    rng = random.Random(seed)
    specimens = [
        material.tripwire_specimen(rng, wires=1, flaps=3),
        material.tripwire_specimen(rng, wires=2, flaps=8),
        material.tripwire_specimen(rng, wires=3, flaps=15),
        material.tripwire_specimen(rng, wires=2, flaps=5, chance=0.75),
    ]
    if mix.is_flood:
        # Up to four causes can be known. With six, some jobs are always novel.
        rare = [material.tripwire_specimen(rng, wires, flaps=5) for wires in (4, 5, 6)]
        return specimens * 4 + rare
    if not mix.has_kestrel:
        return specimens
    specimens.append(material.tripwire_specimen(rng, wires=6, flaps=60))
    # A replay of Kestrel costs some ten times as much, so it gets one job in sixteen.
    return specimens * 6 + [material.kestrel_specimen(bug, seed) for bug in material.KESTREL_BUGS]
