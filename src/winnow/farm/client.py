"""Talks to a farm through whichever coordinator answers. Every request is safe to repeat."""

import os
import queue
import random
import re
import ssl
import threading
import time
import uuid
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TypeVar
from urllib.parse import quote

import httpx
import msgspec

from winnow.builds import bundles
from winnow.builds.store import draft_file
from winnow.farm.bugs import records
from winnow.farm.bugs.records import Bug, BugFilter, StoredBuild
from winnow.farm.config import BULK_PROTOCOL, Access, TokenRight
from winnow.farm.intake import shapes
from winnow.farm.model.answers import decode_what_is_known
from winnow.farm.model.ids import PACKED_ID
from winnow.farm.model.jobs import Job, Receipt
from winnow.farm.model.pools import JoinRequest
from winnow.farm.model.teams import Priority
from winnow.farm.records.history import JobHistory
from winnow.farm.spreading import Spreader
from winnow.replay.attempt import Attempt
from winnow.trace import hashing
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_cover
from winnow.trace.slim import cut_files_out
from winnow.trace.targets.build import Build
from winnow.trace.targets.target import Bundle, Target

PATIENCE_S = 60.0
# A farm that says that it is busy is working through a burst, so it gets this many times as long.
TIMES_AS_PATIENT_IF_BUSY = 10
LONGEST_PAUSE_S = 2.0
LONGEST_PAUSE_IF_BUSY_S = 8.0
CHOOSE_WITHIN_S = 3.6
# The coordinator that is asked first has this long before the others are asked too.
HEAD_START_S = 0.15
# A large farm that is busy would be far busier if each client asked all its coordinators at once.
NEXT_THREE_AFTER_S = 0.7
READ_TIMEOUT_S = 8.0
WRITE_TIMEOUT_S = 20.0
SLOWEST_SAVE_BYTES_PER_S = 2**20

Shape = TypeVar("Shape")


class FarmError(Exception):
    pass


class RefusedError(FarmError):
    """The farm said no, or could not be reached. Nothing was changed."""


class TokenError(RefusedError):
    """The farm does not know the token, or it lacks the right. To wait would not help."""


class UnknownError(FarmError):
    """The farm's answer was lost, so the request may have taken effect.

    Repeat it with the same key to find out. It will not take effect twice.
    """


class _TryAgainError(Exception):
    """One try of a request to the farm failed, and another may work, perhaps at another
    coordinator.
    """

    def __init__(self, text: str, may_have_landed: bool = False) -> None:
        super().__init__(text)
        self.may_have_landed = may_have_landed


class _Call(NamedTuple):
    method: str
    path: str  # under /v1/
    query: Mapping[str, Any] | None = None
    body: bytes | Path = b""  # a file is streamed
    into: Path | None = None  # a file to which the answer is streamed


class Client:
    """The farm's API as Python methods (see docs/farm-api.md). Threads may share one client."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        authority: str | None = None,
        patience_s: float = PATIENCE_S,
        unix_socket: str = "",
    ) -> None:
        """`authority` is the file of the CA that signed the coordinators' certificates.

        A coordinator's own child reaches it at the abstract address `unix_socket`.
        """
        self.urls = [url.strip().rstrip("/") for url in urls]
        for url in self.urls:
            _check_url(url)
        if not (token and token.isascii() and token.isprintable()):
            raise BadInputError("the token is missing or wrong (set WINNOW_TOKEN)")
        self.priority: Priority = "normal"  # of the jobs that this client starts, but for nights
        self._patience_s = patience_s
        self._chosen: str | None = None
        self._brings_traces = False
        self._spreader = Spreader(self.urls, partial(self._require_ready, to_write=True))
        self._tls = _tls_context(self.urls, authority)
        transport = httpx.HTTPTransport(
            verify=self._tls,
            trust_env=False,
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=None),
            uds=f"\0{unix_socket}" if unix_socket else None,
        )
        headers = {"Authorization": f"Bearer {token}"}
        self._http = httpx.Client(headers=headers, trust_env=False, transport=transport)

    @classmethod
    def from_environment(cls, token: str = "") -> "Client":
        urls = [url for url in os.environ.get("WINNOW_URL", "").split(",") if url.strip()]
        if not urls:
            raise BadInputError("WINNOW_URL is not set (`winnow up` prints it, and WINNOW_TOKEN)")
        token = token or os.environ.get("WINNOW_TOKEN", "").strip()
        return cls(urls, token, os.environ.get("WINNOW_CA_FILE") or None)

    def submit(
        self,
        trace: bytes,
        key: str | None = None,
        minimize: bool = True,
        build: str = "",
        may_be_duplicate: bool = False,
    ) -> Receipt:
        """Saves a trace on the farm, and by default starts a job that minimizes it.

        `build` is a label for the controller's version, in place of the one that was recorded.
        """
        self._brings_traces = self.priority != "urgent"
        self._send_bundles(_bundles_named_in(trace))
        options = {"minimize": minimize, "build": build, "may_be_duplicate": may_be_duplicate}
        return self._post("traces", trace, Receipt, key, priority=self.priority, **options)

    def put_back(self, path: Path) -> None:
        """Saves a file of a backup's blobs/ again, whatever its sort. It needs an operator."""
        self._request(_Call("PUT", f"files/{path.name}", body=path))

    def start_campaign(self, request: shapes.CampaignRequest, key: str | None = None) -> list[str]:
        """Starts fuzzing runs on the farm's workers, and returns the id of each run's job."""
        self._send_bundles(request.target.bundles)
        return self._post(
            "campaigns", request, shapes.CampaignReceipt, key, priority=self.priority
        ).jobs

    def start_night(self, request: shapes.NightRequest, key: str | None = None) -> Job:
        self._send_bundles(request.target.bundles)
        return self._post("nights", request, Job, key)

    def store_build(
        self, target: Target, use: shapes.BuildUse, key: str | None = None
    ) -> StoredBuild:
        self._send_bundles(target.bundles)
        return self._post("builds", target, StoredBuild, key, use=use)

    def start_replays(self, request: records.ReplayRequest, key: str | None = None) -> Job:
        return self._post("replays", request, Job, key, priority=self.priority)

    def cancel(self, job: str) -> Job:
        return self._post(f"jobs/{_segment(job)}/cancel", b"", Job)

    def status(self, job: str) -> Job:
        return self._get(f"jobs/{_segment(job)}", Job)

    def jobs(self, **filters: str) -> Iterator[Job]:
        """Every job, newest first. The filters are `state`, `kind`, `group` and `trace`.

        They are fetched a page at a time, and `limit` is the size of a page.
        """
        page = self._get("jobs", shapes.JobPage, **filters)
        yield from page.jobs
        while page.next is not None:
            page = self._get("jobs", shapes.JobPage, **filters, before=page.next)
            yield from page.jobs

    def history(self, job: str) -> JobHistory:
        return self._get(f"jobs/{_segment(job)}/history", JobHistory)

    def attempts(self, job: str) -> list[Attempt]:
        return self._get(f"jobs/{_segment(job)}/attempts", shapes.AttemptList).attempts

    def attempts_with_traces(self, job: str) -> list[tuple[str, Attempt]]:
        made = self._get(f"jobs/{_segment(job)}/attempts", shapes.AttemptList)
        return [*zip(made.traces, made.attempts, strict=True)]

    def night(self, job: str) -> shapes.NightReport:
        return self._get(f"nights/{_segment(job)}", shapes.NightReport)

    def due_checks(self, night: str) -> shapes.DueChecks:
        return self._get(f"nights/{_segment(night)}/checks", shapes.DueChecks)

    def note_outcome(self, night: str, outcome: shapes.CheckOutcome) -> Job:
        return self._post(f"nights/{_segment(night)}/checks", outcome, Job)

    def builds(self) -> list[StoredBuild]:
        """The controller builds that have been fuzzed on the farm, the oldest first."""
        return self._get("builds", shapes.BuildListing).builds

    def builds_with_nights(self) -> list[StoredBuild]:
        """Those of `builds` that have been their project's current build."""
        listing = self._get("builds", shapes.BuildListing)
        digests = {*listing.with_nights}
        return [each for each in listing.builds if each.build.digest in digests]

    def fetch(self, identifier: str) -> bytes:
        """Downloads a trace file by the id of a trace, a job or a bug.

        A job's id gives its best result, and a bug's id gives the smallest result of its failures.
        """
        blob, packed = identifier, re.fullmatch(PACKED_ID, identifier)
        if not (packed or hashing.is_blob_id(blob)):
            blob = self._get(f"files/{_segment(blob)}", shapes.FileName).trace
        data = self._request(_Call("GET", f"traces/{blob}"))
        is_as_packed = packed and hashing.blob_id(data).startswith(packed["trace"])
        if not (is_as_packed or _is_saved_as(data, blob)):
            raise RefusedError(f"{blob} was damaged on its way here (fetch it again)")
        return data

    def fetch_bundle_of(self, trace: bytes) -> None:
        """Downloads the large build that the trace names by its hash, unless it is here already."""
        for bundle in _bundles_named_in(trace):
            if not bundles.has_archive(bundle):
                with draft_file() as draft:
                    self._request(_Call("GET", f"traces/{bundle.blob_id}", into=draft))
                    bundles.keep_archive(draft, bundle)

    # Bugs

    def bugs(
        self, since_unix_s: float | None = None, wanted: BugFilter | None = None
    ) -> records.BugListing:
        filters = msgspec.structs.asdict(wanted or BugFilter())
        return self._get("bugs", records.BugListing, since_unix_s=since_unix_s, **filters)

    def bug(self, bug: str) -> records.BugDetail:
        return self._get(f"bugs/{_segment(bug)}", records.BugDetail)

    def duplicates(
        self, bug: str, after: str | None = None, limit: int = 1000
    ) -> shapes.DuplicatePage:
        """One page of the ids of the bug's traces that lie in packs."""
        path = f"bugs/{_segment(bug)}/duplicates"
        return self._get(path, shapes.DuplicatePage, after=after, limit=limit)

    def unpack_duplicates(self, bug: str, deadline_s: float = float("inf")) -> bool:
        """Gives the bug's packed duplicates jobs. False if that deadline, on the monotonic clock,
        came first.
        """
        while time.monotonic() < deadline_s:
            if not self._post(f"bugs/{_segment(bug)}/unpack", {}, shapes.Unpacked, None).jobs:
                return True
        return False

    def merge(self, bug: str, into: str, key: str | None = None) -> Bug:
        return self._post(f"bugs/{_segment(bug)}/merge", {"into": into}, Bug, key)

    def split(
        self,
        bug: str,
        jobs: Sequence[str],
        key: str | None = None,
        with_roads: bool = False,
        is_news: bool = False,
    ) -> Bug:
        wanted = {"jobs": jobs, "with_roads": with_roads, "is_news": is_news}
        return self._post(f"bugs/{_segment(bug)}/split", wanted, Bug, key)

    def note_check(
        self, bug: str, check: records.FixCheck, key: str | None = None, jobs: Sequence[str] = ()
    ) -> Bug:
        """`jobs` are those whose failures the check has reproduced, as far as that is known."""
        named, most = ",".join(jobs[: records.MAX_JOBS_OF_A_CHECK]), records.MAX_CLEARED_JOBS
        if isinstance(check, records.CheckRequest) and len(check.cleared) > most:
            rest = msgspec.structs.replace(check, cleared=check.cleared[most:], is_aside=True)
            self.note_check(bug, rest, key)
            check = msgspec.structs.replace(check, cleared=check.cleared[:most])
        return self._post(f"bugs/{_segment(bug)}/checks", check, Bug, key, jobs=named)

    def edit(self, bug: str, edit: records.BugEdit, key: str | None = None) -> Bug:
        return self._post(f"bugs/{_segment(bug)}/edit", edit, Bug, key)

    def edit_as_seen(self, seen: Bug, edit: records.BugEdit) -> Bug:
        """Raises BadInputError if someone has given the bug another ticket or owner since."""
        path = f"bugs/{seen.bug}/edit"
        return self._post(path, edit, Bug, if_ticket=seen.ticket, if_owner=seen.owner)

    def note_suspects(self, bug: str, builds: Sequence[Build], key: str | None = None) -> Bug:
        return self._post(f"bugs/{_segment(bug)}/suspects", {"builds": builds}, Bug, key)

    # For operators

    def farm(self) -> shapes.FarmView:
        return self._get("farm", shapes.FarmView)

    def tokens(self) -> list[shapes.TokenInfo]:
        return self._get("tokens", shapes.TokenListing).tokens

    def make_token(
        self, name: str, right: TokenRight, secret: str, team: str | None = None
    ) -> shapes.TokenInfo:
        return self._post("tokens", shapes.NewToken(name, right, secret, team), shapes.TokenInfo)

    def revoke_token(self, name: str) -> None:
        self._post("tokens/revoke", {"name": name}, shapes.TokenListing)

    def teams(self) -> shapes.TeamListing:
        return self._get("teams", shapes.TeamListing)

    def weigh_team(self, team: str, weight: float) -> shapes.TeamListing:
        return self._post("teams", shapes.TeamWeight(team, weight), shapes.TeamListing)

    def workers(self) -> shapes.WorkerListing:
        return self._get("workers", shapes.WorkerListing)

    def join(self, request: JoinRequest) -> Access:
        return self._post("workers/join", request, Access)

    def forget_missing_workers(self) -> shapes.WorkerListing:
        return self._post("workers/forget-missing", b"", shapes.WorkerListing)

    def revoke_machine(self, name: str) -> shapes.WorkerListing:
        return self._post("workers/revoke", {"name": name}, shapes.WorkerListing)

    def take_machine_back(self, identity: str) -> shapes.WorkerListing:
        return self._post("workers/take-back", {"name": identity}, shapes.WorkerListing)

    def _send_bundles(self, named: list[Bundle]) -> None:
        for bundle in named:
            self.send_once(bundle.blob_id, partial(bundles.require_archive, bundle))

    def send_once(self, blob_id: str, content: Callable[[], bytes | Path]) -> None:
        """Uploads a part of a build that traces only name, unless the farm has it already."""
        if not self._get(f"bundles/{blob_id}", shapes.BundleState).is_saved:
            self._request(_Call("PUT", f"bundles/{blob_id}", body=content()))

    def _get(self, path: str, shape: type[Shape], **query: Any) -> Shape:
        query = {name: value for name, value in query.items() if value not in (None, "")}
        return _decode(self._request(_Call("GET", path, query)), shape)

    def _post(
        self, path: str, body: object, shape: type[Shape], key: str | None = None, **query: Any
    ) -> Shape:
        """Sends a POST, and decodes the answer as `shape`.

        Every retry carries the same key, so the farm acts on the request only once.
        """
        with _only_utf_8():
            data = body if isinstance(body, bytes) else msgspec.json.encode(body)
        query["key"] = key or uuid.uuid4().hex
        return _decode(self._request(_Call("POST", path, query, data)), shape)

    def _request(self, call: _Call) -> bytes:
        """Sends a request, and repeats it after growing pauses until it is answered or time is
        up."""
        began_s = time.monotonic()
        give_up_s = began_s + self._patience_s
        last_chance_s = began_s + TIMES_AS_PATIENT_IF_BUSY * self._patience_s
        may_have_landed = was_busy = False
        pause_s = 0.1
        while True:
            asked_s = 0.0
            # One that has heard nothing for half of its patience gives way no longer.
            can_wait = time.monotonic() < give_up_s - self._patience_s / 2
            _mark_as_bulk(self._tls, self._brings_traces and can_wait)
            try:
                return self._try(call)
            except _TryAgainError as error:
                may_have_landed |= error.may_have_landed and call.method == "POST"
                if isinstance(error, _BusyError):
                    was_busy = True
                    give_up_s = min(time.monotonic() + self._patience_s, last_chance_s)
                    asked_s = error.retry_after_s
                if time.monotonic() > give_up_s:
                    raise (UnknownError if may_have_landed else RefusedError)(str(error)) from None
            except RefusedError as error:
                if may_have_landed:
                    raise UnknownError(f"an answer was lost, and since then: {error}") from None
                raise
            time.sleep(
                random.uniform(asked_s - 1, asked_s) if asked_s > 1 else random.uniform(0, pause_s)
            )
            pause_s = min(2 * pause_s, LONGEST_PAUSE_IF_BUSY_S if was_busy else LONGEST_PAUSE_S)

    def _try(self, call: _Call) -> bytes:
        was_chosen = self._chosen
        to_write = bool(call.body) and shapes.needs_room(call.path)
        usual = self._chosen = was_chosen or self._choose(to_write)
        timeout_s = READ_TIMEOUT_S
        if call.method != "GET":
            size_bytes = call.body.stat().st_size if isinstance(call.body, Path) else len(call.body)
            timeout_s = WRITE_TIMEOUT_S + size_bytes / SLOWEST_SAVE_BYTES_PER_S
        is_upload = call.path == "traces"
        try:
            with self._spreader.upload(usual) if is_upload else nullcontext(usual) as url:
                return self._exchange(url, call, timeout_s)
        except _TryAgainError:
            self._chosen = None
            raise
        except RefusedError as error:
            self._chosen = None
            if was_chosen or url != usual:  # only this one may be cut off, so ask the others
                raise _TryAgainError(str(error)) from None
            raise

    def _choose(self, to_write: bool) -> str:
        """Asks all coordinators whether they are ready, and takes the first that says so.

        That way one that is frozen or cut off costs no timeout.
        """
        answers: queue.SimpleQueue[str | Exception] = queue.SimpleQueue()
        is_over = threading.Event()

        def ask(url: str, delay_s: float) -> None:
            if is_over.wait(delay_s):
                return
            try:
                self._require_ready(url, to_write)
                answers.put(url)
            except Exception as error:
                answers.put(error)

        for rank, url in enumerate(random.sample(self.urls, len(self.urls))):
            delay_s = HEAD_START_S * bool(rank) + NEXT_THREE_AFTER_S * (rank // 3)
            threading.Thread(target=ask, args=(url, delay_s), daemon=True).start()
        errors = []
        for _ in self.urls:
            if isinstance(found := answers.get(), str):
                is_over.set()
                return found
            errors.append(found)
        raise _most_telling(errors)

    def _require_ready(self, url: str, to_write: bool) -> None:
        self._exchange(url, _Call("GET", "ready", {"to_write": to_write}), CHOOSE_WITHIN_S)

    def _exchange(self, coordinator: str, call: _Call, timeout_s: float) -> bytes:
        url = f"{coordinator}/v1/{call.path}"
        timeout = httpx.Timeout(timeout_s, connect=min(timeout_s, CHOOSE_WITHIN_S))
        try:
            with (
                _only_utf_8(),
                hashing.open_source(call.body) as body,
                self._http.stream(
                    call.method, url, params=call.query, content=body, timeout=timeout
                ) as response,
            ):
                if response.is_success and call.into is not None:
                    with call.into.open("wb") as stream:
                        stream.writelines(response.iter_bytes())
                    return b""
                response.read()
        except httpx.RequestError as error:
            was_sent = not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
            text = f"{httpx.URL(url).netloc.decode()}: {error or type(error).__name__}"
            has_hung_up = isinstance(error, httpx.RemoteProtocolError | httpx.ReadError)
            if has_hung_up and httpx.URL(url).scheme == "http":
                text = f"{text.rstrip('.')}, so if it has TLS, write https://"
            is_in_tls = isinstance(error, httpx.ConnectTimeout) and "handshake" in str(error)
            is_silent = is_in_tls or isinstance(error, httpx.ReadTimeout)
            raise (_SilenceError if is_silent else _TryAgainError)(text, was_sent) from error
        if response.is_success:
            return response.content
        try:
            problem = msgspec.json.decode(response.content, type=shapes.Problem)
        except (msgspec.DecodeError, UnicodeError):
            raise _TryAgainError(f"{url} answered with {response.status_code}", True) from None
        if problem.code == "busy":
            raise _BusyError(problem.error, response.headers.get("Retry-After", ""))
        if problem.code in ("recovering", "unknown"):
            raise _NotYetError(problem.error, problem.code == "unknown")
        if problem.code in ("no-token", "not-allowed"):
            raise TokenError(problem.error)
        if problem.code == "refused":
            raise RefusedError(problem.error)
        raise BadInputError(problem.error)


class _NotYetError(_TryAgainError):
    """A coordinator answered that it is busy or recovering, so it is worth waiting for."""


class _BusyError(_NotYetError):
    """A coordinator answered that more is arriving than it can take."""

    def __init__(self, text: str, retry_after: str) -> None:
        super().__init__(text)
        self.retry_after_s = (
            min(float(retry_after), PATIENCE_S / 2) if retry_after.isdecimal() else 0
        )


class _SilenceError(_TryAgainError):
    """A coordinator took the connection and gave no answer in time. It may only be overloaded."""


@contextmanager
def _only_utf_8() -> Iterator[None]:
    try:
        yield
    except UnicodeEncodeError as error:
        raise BadInputError(f"the text {error.object[:80]!a} is not UTF-8") from None


def _is_saved_as(data: bytes, blob: str) -> bool:
    with suppress(BadInputError):
        return hashing.blob_id(data) == blob or hashing.blob_id(cut_files_out(data)[0]) == blob
    return False


def _bundles_named_in(trace: bytes) -> list[Bundle]:
    try:
        return parse_cover(trace).header.target.bundles
    except BadInputError:
        return []  # whoever reads it next will say what is wrong with it


def _most_telling(errors: list[Exception]) -> Exception:
    """Picks the error to report when every coordinator has failed.

    A coordinator's own answer says more about the farm than a connection that failed.
    """
    for error in errors:
        if isinstance(error, _NotYetError):
            return error
    for error in errors:
        if not isinstance(error, _TryAgainError):
            return error
    text = f"no coordinator can be reached ({'; '.join(map(str, errors))})"
    may_be_busy = any(isinstance(error, _SilenceError) for error in errors)
    return _TryAgainError(text) if may_be_busy else RefusedError(text)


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


def _mark_as_bulk(tls: ssl.SSLContext, is_bulk: bool) -> None:
    """Lets others go first while a coordinator has more new connections than it can take."""

    def offer(protocols: Iterable[str]) -> None:
        ssl.SSLContext.set_alpn_protocols(tls, [*protocols, *[BULK_PROTOCOL] * is_bulk])

    # httpx names its protocols anew for each connection, and has no option for further ones.
    tls.set_alpn_protocols = offer  # type: ignore[method-assign,assignment]


def _segment(identifier: str) -> str:
    """Quotes an id that a user typed, so that it cannot change the rest of a URL."""
    return quote(identifier, safe="", errors="replace").replace(".", "%2E") or "%20"


def _decode(body: bytes, shape: type[Shape]) -> Shape:
    try:
        return decode_what_is_known(body, shape)
    except msgspec.DecodeError as error:
        advice = "if the farm has been upgraded, install its release here too"
        raise UnknownError(f"the farm's answer cannot be read ({advice}): {error}") from None
