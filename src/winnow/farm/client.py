"""Talks to a farm through whichever coordinator answers. Every request is safe to repeat."""

import os
import queue
import random
import ssl
import threading
import time
import uuid
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar
from urllib.parse import quote

import httpx
import msgspec

from winnow.farm.api.shapes import (
    AttemptList,
    BuildListing,
    BuildUse,
    BundleState,
    CampaignReceipt,
    CampaignRequest,
    FarmView,
    FileName,
    JobPage,
    Named,
    NewToken,
    NightReport,
    NightRequest,
    Problem,
    TokenInfo,
    TokenListing,
    WorkerListing,
)
from winnow.farm.config import Right
from winnow.farm.jobs import Job, Receipt
from winnow.farm.records.history import JobHistory
from winnow.farm.records.roster import WorkerState
from winnow.farm.triage.records import (
    Bug,
    BugDetail,
    BugEdit,
    BugFilter,
    BugListing,
    FixCheck,
    MergeRequest,
    ReplayRequest,
    SplitRequest,
    StoredBuild,
    SuspectBuilds,
)
from winnow.replay.attempt import Attempt
from winnow.trace import hashing
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_cover
from winnow.trace.targets import bundles
from winnow.trace.targets.build import Build
from winnow.trace.targets.target import Bundle, Target

PATIENCE_S = 60.0
CHOOSE_WITHIN_S = 3.6
# The coordinator that is asked first has this long before the others are asked too.
HEAD_START_S = 0.15
READ_TIMEOUT_S = 8.0
WRITE_TIMEOUT_S = 20.0
SLOWEST_SAVE_BYTES_PER_S = 2**20

Shape = TypeVar("Shape")


class FarmError(Exception):
    pass


class RefusedError(FarmError):
    """The farm said no, or could not be reached. Nothing was changed."""


class UnknownError(FarmError):
    """The request may have taken effect. Repeating it with the same key settles that."""


class _TryAgainError(Exception):
    def __init__(self, text: str, may_have_landed: bool = False) -> None:
        super().__init__(text)
        self.may_have_landed = may_have_landed


class _Call(NamedTuple):
    method: str
    path: str
    query: Mapping[str, str] | None = None
    body: bytes | Path = b""
    into: Path | None = None


class Client:
    """Threads may share one."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        authority: str | None = None,
        patience_s: float = PATIENCE_S,
    ) -> None:
        """`authority` is the file of the certificate that signed the coordinators' own."""
        self._urls = [url.strip().rstrip("/") for url in urls]
        for url in self._urls:
            _check_url(url)
        if not (token and token.isascii() and token.isprintable()):
            raise BadInputError("the token is missing or wrong (set WINNOW_TOKEN)")
        self._patience_s = patience_s
        self._chosen: str | None = None
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {token}"},
            verify=_tls_context(self._urls, authority),
            trust_env=False,
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=None),
        )

    @classmethod
    def from_environment(cls) -> "Client":
        urls = [url for url in os.environ.get("WINNOW_URL", "").split(",") if url.strip()]
        if not urls:
            raise BadInputError("WINNOW_URL is not set (`winnow up` prints it, and WINNOW_TOKEN)")
        token = os.environ.get("WINNOW_TOKEN", "").strip()
        return cls(urls, token, os.environ.get("WINNOW_CA_FILE") or None)

    def submit(
        self,
        trace: bytes,
        key: str | None = None,
        minimize: bool = True,
        build: str = "",
        may_be_duplicate: bool = False,
    ) -> Receipt:
        """`build` is a label, in place of the one that the trace has."""
        self.send_bundle(_bundle_named_in(trace))
        query = {"key": key or uuid.uuid4().hex, "minimize": str(minimize).lower(), "build": build}
        query["may_be_duplicate"] = str(may_be_duplicate).lower()
        return _decode(self._request("POST", "/v1/traces", query, trace), Receipt)

    def start_campaign(self, request: CampaignRequest, key: str | None = None) -> list[str]:
        self.send_bundle(request.target.bundle)
        query, body = {"key": key or uuid.uuid4().hex}, msgspec.json.encode(request)
        return _decode(self._request("POST", "/v1/campaigns", query, body), CampaignReceipt).jobs

    def start_night(self, request: NightRequest, key: str | None = None) -> Job:
        self.send_bundle(request.target.bundle)
        query, body = {"key": key or uuid.uuid4().hex}, msgspec.json.encode(request)
        return _decode(self._request("POST", "/v1/nights", query, body), Job)

    def night(self, job: str) -> NightReport:
        return _decode(self._request("GET", f"/v1/nights/{_segment(job)}"), NightReport)

    def store_build(self, target: Target, use: BuildUse, key: str | None = None) -> StoredBuild:
        self.send_bundle(target.bundle)
        query, body = {"key": key or uuid.uuid4().hex, "use": use}, msgspec.json.encode(target)
        return _decode(self._request("POST", "/v1/builds", query, body), StoredBuild)

    def make_token(self, name: str, right: Right, secret: str) -> None:
        self._request("POST", "/v1/tokens", body=msgspec.json.encode(NewToken(name, right, secret)))

    def revoke_token(self, name: str) -> None:
        self._request("POST", "/v1/tokens/revoke", body=msgspec.json.encode(Named(name)))

    def tokens(self) -> list[TokenInfo]:
        return _decode(self._request("GET", "/v1/tokens"), TokenListing).tokens

    def workers(self) -> list[WorkerState]:
        return self.worker_listing().workers

    def worker_listing(self) -> WorkerListing:
        return _decode(self._request("GET", "/v1/workers"), WorkerListing)

    def forget_missing_workers(self) -> WorkerListing:
        return _decode(self._request("POST", "/v1/workers/forget-missing"), WorkerListing)

    def revoke_machine(self, name: str) -> WorkerListing:
        body = msgspec.json.encode(Named(name))
        return _decode(self._request("POST", "/v1/workers/revoke", body=body), WorkerListing)

    def send_bundle(self, bundle: Bundle | None) -> None:
        """Unless the farm has it."""
        if bundle is None:
            return
        path = f"/v1/bundles/{bundle.blob_id}"
        if not _decode(self._request("GET", path), BundleState).is_saved:
            self._request("PUT", path, body=bundles.require_archive(bundle))

    def fetch_bundle_of(self, trace: bytes) -> None:
        """Unless this machine has it."""
        bundle = _bundle_named_in(trace)
        if bundle is None or bundles.archive_of(bundle).exists():
            return
        with bundles.draft_file() as draft:
            self._request("GET", f"/v1/traces/{bundle.blob_id}", into=draft)
            bundles.keep_archive(draft, bundle)

    def builds(self) -> list[StoredBuild]:
        """Of every night and campaign, oldest first."""
        return _decode(self._request("GET", "/v1/builds"), BuildListing).builds

    def start_replays(self, request: ReplayRequest, key: str | None = None) -> Job:
        query, body = {"key": key or uuid.uuid4().hex}, msgspec.json.encode(request)
        return _decode(self._request("POST", "/v1/replays", query, body), Job)

    def attempts(self, job: str) -> list[Attempt]:
        path = f"/v1/jobs/{_segment(job)}/attempts"
        return _decode(self._request("GET", path), AttemptList).attempts

    def status(self, job: str) -> Job:
        return _decode(self._request("GET", f"/v1/jobs/{_segment(job)}"), Job)

    def jobs(self, **filters: str) -> Iterator[Job]:
        """Newest first. The filters are `state`, `kind`, `group`, `trace`; `limit` is a page."""
        query = filters
        while True:
            page = _decode(self._request("GET", "/v1/jobs", query), JobPage)
            yield from page.jobs
            if page.next is None:
                return
            query = filters | {"before": page.next}

    def cancel(self, job: str) -> Job:
        return _decode(self._request("POST", f"/v1/jobs/{_segment(job)}/cancel"), Job)

    def history(self, job: str) -> JobHistory:
        return _decode(self._request("GET", f"/v1/jobs/{_segment(job)}/history"), JobHistory)

    def farm(self) -> FarmView:
        return _decode(self._request("GET", "/v1/farm"), FarmView)

    def bugs(
        self, since_unix_s: float | None = None, wanted: BugFilter | None = None
    ) -> BugListing:
        fields = {"since_unix_s": since_unix_s, **msgspec.structs.asdict(wanted or BugFilter())}
        query = {name: str(value) for name, value in fields.items() if value not in (None, "")}
        return _decode(self._request("GET", "/v1/bugs", query), BugListing)

    def bug(self, bug: str) -> BugDetail:
        return _decode(self._request("GET", f"/v1/bugs/{_segment(bug)}"), BugDetail)

    def merge(self, bug: str, into: str, key: str | None = None) -> Bug:
        return self._decide(bug, "merge", MergeRequest(into), key)

    def split(self, bug: str, jobs: Sequence[str], key: str | None = None) -> Bug:
        return self._decide(bug, "split", SplitRequest(tuple(jobs)), key)

    def note_check(self, bug: str, check: FixCheck, key: str | None = None) -> Bug:
        return self._decide(bug, "checks", check, key)

    def edit(self, bug: str, edit: BugEdit, key: str | None = None) -> Bug:
        return self._decide(bug, "edit", edit, key)

    def note_suspects(self, bug: str, builds: Sequence[Build], key: str | None = None) -> Bug:
        return self._decide(bug, "suspects", SuspectBuilds(tuple(builds)), key)

    def fetch(self, identifier: str) -> bytes:
        """A trace's id gives that trace, a job's its result, and a bug's its smallest result."""
        blob = identifier
        if not hashing.is_blob_id(blob):
            blob = _decode(self._request("GET", f"/v1/files/{_segment(blob)}"), FileName).trace
        data = self._request("GET", f"/v1/traces/{blob}")
        if hashing.blob_id(data) != blob:
            raise RefusedError(f"{blob} was damaged on its way here (fetch it again)")
        return data

    def _decide(self, bug: str, what: str, request: object, key: str | None) -> Bug:
        query, body = {"key": key or uuid.uuid4().hex}, msgspec.json.encode(request)
        return _decode(self._request("POST", f"/v1/bugs/{_segment(bug)}/{what}", query, body), Bug)

    def _request(
        self,
        method: str,
        path: str,
        query: Mapping[str, str] | None = None,
        body: bytes | Path = b"",
        into: Path | None = None,
    ) -> bytes:
        """A `body` that is a file is streamed, and so is an answer that goes `into` one."""
        call = _Call(method, path, query, body, into)
        give_up_s = time.monotonic() + self._patience_s
        may_have_landed = False
        pause_s = 0.1
        while True:
            try:
                return self._try(call)
            except _TryAgainError as error:
                may_have_landed |= error.may_have_landed and method == "POST"
                if time.monotonic() > give_up_s:
                    raise (UnknownError if may_have_landed else RefusedError)(str(error)) from None
            except RefusedError as error:
                if may_have_landed:
                    raise UnknownError(f"an answer was lost, and since then: {error}") from None
                raise
            time.sleep(random.uniform(0, pause_s))
            pause_s = min(2 * pause_s, 2.0)

    def _try(self, call: _Call) -> bytes:
        was_chosen = self._chosen
        url = self._chosen = was_chosen or self._choose(to_write=bool(call.body))
        timeout_s = READ_TIMEOUT_S
        if call.method != "GET":
            size_bytes = call.body.stat().st_size if isinstance(call.body, Path) else len(call.body)
            timeout_s = WRITE_TIMEOUT_S + size_bytes / SLOWEST_SAVE_BYTES_PER_S
        try:
            return self._exchange(url, call, timeout_s)
        except _TryAgainError:
            self._chosen = None
            raise
        except RefusedError as error:
            self._chosen = None
            if was_chosen:  # it may be the only one that is cut off from the stores
                raise _TryAgainError(str(error)) from None
            raise

    def _choose(self, to_write: bool) -> str:
        """Races the coordinators, so that one that is frozen or cut off costs no timeout."""
        answers: queue.SimpleQueue[str | Exception] = queue.SimpleQueue()
        is_over = threading.Event()

        def ask(url: str, delay_s: float) -> None:
            if is_over.wait(delay_s):
                return
            try:
                query = {"to_write": str(to_write).lower()}
                self._exchange(url, _Call("GET", "/v1/ready", query), CHOOSE_WITHIN_S)
                answers.put(url)
            except Exception as error:
                answers.put(error)

        for rank, url in enumerate(random.sample(self._urls, len(self._urls))):
            threading.Thread(target=ask, args=(url, HEAD_START_S * bool(rank)), daemon=True).start()
        errors = []
        for _ in self._urls:
            if isinstance(found := answers.get(), str):
                is_over.set()
                return found
            errors.append(found)
        raise _most_telling(errors)

    def _exchange(self, coordinator: str, call: _Call, timeout_s: float) -> bytes:
        url = coordinator + call.path
        body = _pieces_of(call.body) if isinstance(call.body, Path) else call.body
        timeout = httpx.Timeout(timeout_s, connect=min(timeout_s, CHOOSE_WITHIN_S))
        try:
            with self._http.stream(
                call.method, url, params=call.query, content=body, timeout=timeout
            ) as response:
                if response.is_success and call.into is not None:
                    with call.into.open("wb") as stream:
                        stream.writelines(response.iter_bytes())
                    return b""
                response.read()
        except httpx.RequestError as error:
            was_sent = not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
            text = f"{httpx.URL(url).netloc.decode()}: {error or type(error).__name__}"
            raise _TryAgainError(text, was_sent) from error
        if response.is_success:
            return response.content
        try:
            problem = msgspec.json.decode(response.content, type=Problem)
        except (msgspec.DecodeError, UnicodeError):
            raise _TryAgainError(
                f"{url} answered with status {response.status_code}", True
            ) from None
        if problem.code in ("busy", "recovering", "unknown"):
            raise _NotYetError(problem.error, problem.code == "unknown")
        if problem.code in ("refused", "no-token", "not-allowed"):
            raise RefusedError(problem.error)
        raise BadInputError(problem.error)


class _NotYetError(_TryAgainError):
    """A coordinator answered, and expects to do better soon."""


def _pieces_of(path: Path) -> Iterator[bytes]:
    with path.open("rb") as stream:
        while piece := stream.read(hashing.CHUNK_BYTES):
            yield piece


def _bundle_named_in(trace: bytes) -> Bundle | None:
    try:
        return parse_cover(trace).header.target.bundle
    except BadInputError:
        return None  # whoever reads it next will say what is wrong with it


def _most_telling(errors: list[Exception]) -> Exception:
    for error in errors:
        if isinstance(error, _NotYetError):
            return error
    for error in errors:
        if not isinstance(error, _TryAgainError):
            return error
    return RefusedError(f"no coordinator can be reached ({'; '.join(map(str, errors))})")


def _check_url(url: str) -> None:
    try:
        parsed = httpx.URL(url)
    except httpx.InvalidURL:
        parsed = httpx.URL()
    if parsed.scheme not in ("http", "https") or not parsed.host:
        raise BadInputError(f"WINNOW_URL: {url!r} is not like http://127.0.0.1:8000")


def _tls_context(urls: list[str], authority: str | None) -> ssl.SSLContext:
    if not any(url.startswith("https") for url in urls):
        return ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # loading the system's authorities is slow
    try:
        return ssl.create_default_context(cafile=authority)
    except OSError as error:
        raise BadInputError(f"WINNOW_CA_FILE: cannot load {authority}: {error}") from error


def _segment(identifier: str) -> str:
    return quote(identifier, safe="", errors="replace").replace(".", "%2E") or "%20"


def _decode(body: bytes, shape: type[Shape]) -> Shape:
    try:
        return msgspec.json.decode(body, type=shape)
    except msgspec.DecodeError as error:
        raise UnknownError(
            f"the farm's answer makes no sense (another version?): {error}"
        ) from None
