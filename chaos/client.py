"""A client that sends each request once, and writes down what came of it."""

import hashlib
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import httpx
import msgspec
from msgspec.structs import replace

from chaos.answers import JobLog, Replayed, ReplayLog, Result, Status
from chaos.history import (
    BUILDER,
    NOTES,
    AttemptsListed,
    BugsListed,
    BuildsListed,
    BuildStored,
    Call,
    Edited,
    Event,
    Examined,
    Fetched,
    Followed,
    Inspected,
    KeyReused,
    Launched,
    Listed,
    Outcome,
    PackedListed,
    Polled,
    Recorder,
    Regrouped,
    SplitOff,
    Submitted,
)
from chaos.rounds import inputs_used
from chaos.webhook import Webhook
from winnow.minimize.certificate import attached_log, log_name, read_certificate
from winnow.replay.attempt import Subsequence
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input, Trace
from winnow.trace.file import Cover, parse_cover
from winnow.trace.sameness import same_violation

WINNOW = (sys.executable, "-c", "from winnow.cli.main import main; main()")

# Longer than any pause, so that a request which a frozen coordinator had taken gets its answer.
_TIMEOUT = httpx.Timeout(25, connect=2)
_LONGEST_LIST = 10_000
_SHORT_LIST = 200
_OUTCOMES: dict[int, Outcome] = {404: "not-found", 429: "refused", 503: "refused", 504: "unknown"}

Recorded = TypeVar("Recorded", bound=Event)


class Access(NamedTuple):
    urls: tuple[str, ...]
    token: str
    webhook: Webhook
    authority: str = ""  # under TLS, the file of the farm's certificate authority


def read_access(config: Path) -> Access:
    """Reads the farm's addresses and token from the folder that `winnow configure` made.

    Its coordinator.json must have been given a webhook.
    """
    settings = json.loads((config / "coordinator.json").read_text())
    authority = str(config.resolve() / "authority.pem") if settings.get("identity") else ""
    scheme = "https" if authority else "http"
    urls = tuple(f"{scheme}://{each['host']}:{each['port']}" for each in settings["coordinators"])
    token = next(each["secret"] for each in settings["tokens"] if each["right"] == "submit")
    return Access(urls, token, Webhook(**settings["webhook"]), authority)


def sha256(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


class Client:
    """A user of the farm's HTTP API. Each request goes to a coordinator drawn at random."""

    def __init__(self, name: str, access: Access, recorder: Recorder, rng: random.Random) -> None:
        self.name = name
        self.rng = rng
        self.urls = access.urls
        self._access = access
        self._recorder = recorder
        headers = {"Authorization": f"Bearer {access.token}"}
        self._http = httpx.Client(headers=headers, timeout=_TIMEOUT, trust_env=False, verify=False)

    def close(self) -> None:
        self._http.close()

    def submit(self, data: bytes, key: str, label: str | None) -> Submitted:
        minimize = "false" if label is None else "true"
        call, body = self._send("POST", f"/v1/traces?key={key}&minimize={minimize}", data)
        receipt = json.loads(body) if call.is_ok else {}
        trace, job = receipt.get("trace"), receipt.get("job")
        return self._noted(Submitted(call, key, sha256(data), label, trace, job))

    def submit_by_command(self, data: bytes, key: str, label: str) -> Submitted:
        with tempfile.NamedTemporaryFile() as file:
            file.write(data)
            file.flush()
            call, receipt = self._command("submit", file.name, "--key", key)
        trace, job = (receipt["trace"], receipt["job"]) if call.is_ok else (None, None)
        return self._noted(Submitted(call, key, sha256(data), label, trace, job))

    def launch(self, request: bytes, key: str, label: str, count: int) -> Launched:
        call, body = self._send("POST", f"/v1/campaigns?key={key}", request)
        jobs = tuple(json.loads(body)["jobs"]) if call.is_ok else ()
        return self._noted(Launched(call, key, label, count, jobs))

    def start_night(self, request: bytes, key: str, label: str) -> Launched:
        return self._start("nights", request, key, label)

    def start_replays(self, request: bytes, key: str) -> Launched:
        return self._start("replays", request, key, key)

    def _start(self, what: str, request: bytes, key: str, label: str) -> Launched:
        call, body = self._send("POST", f"/v1/{what}?key={key}", request)
        jobs = (json.loads(body)["job"],) if call.is_ok else ()
        return self._noted(Launched(call, key, label, 1, jobs))

    def repeat(self, what: str, request: bytes, key: str, job: str) -> Polled:
        """Asks again for a night or a job of replays. The answer is a status like any other."""
        call, body = self._send("POST", f"/v1/{what}?key={key}", request)
        return self._noted(Polled(call, job, _status(json.loads(body)) if call.is_ok else None))

    def reuse_key(self, what: str, other_request: bytes, key: str) -> KeyReused:
        call, _ = self._send("POST", f"/v1/{what}?key={key}", other_request)
        return self._noted(KeyReused(call, key))

    def send_hostile(self, method: str, path: str, content: bytes) -> Call:
        """Sends what the farm may well call bad input. Any other answer goes into the history."""
        call, _ = self._send(method, path, content)
        if call.outcome != "rejected":
            self._noted(Listed(call))
        return call

    def show_night(self, job: str) -> Polled:
        call, body = self._send("GET", f"/v1/nights/{job}")
        status = _status(json.loads(body)["job"]) if call.is_ok else None
        return self._noted(Polled(call, job, status))

    def list_attempts(self, job: str) -> AttemptsListed:
        call, body = self._send("GET", f"/v1/jobs/{job}/attempts")
        rows = json.loads(body)["attempts"] if call.is_ok else []
        return self._noted(AttemptsListed(call, job, msgspec.convert(rows, tuple[Replayed, ...])))

    def poll(self, job: str) -> Polled:
        call, body = self._send("GET", f"/v1/jobs/{job}")
        return self._noted(Polled(call, job, _status(json.loads(body)) if call.is_ok else None))

    def poll_by_command(self, job: str) -> Polled:
        call, fields = self._command("status", job)
        return self._noted(Polled(call, job, _status(fields) if call.is_ok else None))

    def cancel(self, job: str) -> Polled:
        call, body = self._send("POST", f"/v1/jobs/{job}/cancel")
        status = _status(json.loads(body)) if call.is_ok else None
        return self._noted(Polled(call, job, status, is_cancel=True))

    def list_jobs(self, limit: int = _LONGEST_LIST) -> Listed:
        call, body = self._send("GET", f"/v1/jobs?limit={limit}")
        if not call.is_ok:
            return self._noted(Listed(call))
        page = json.loads(body)
        statuses = tuple(_status(fields) for fields in page["jobs"])
        return self._noted(Listed(call, statuses, is_complete=page["next"] is None))

    def list_running_jobs(self) -> Listed:
        return self._list_some(f"state=running&limit={_LONGEST_LIST}")

    def list_newest(self, kind: str) -> Listed:
        return self._list_some(f"kind={kind}&limit={_SHORT_LIST}")

    def _list_some(self, query: str) -> Listed:
        call, body = self._send("GET", f"/v1/jobs?{query}")
        jobs = json.loads(body)["jobs"] if call.is_ok else []
        return self._noted(Listed(call, tuple(_status(fields) for fields in jobs)))

    def inspect(self, job: str) -> Inspected:
        call, body = self._send("GET", f"/v1/jobs/{job}/history")
        log = msgspec.json.decode(body, type=JobLog) if call.is_ok else None
        return self._noted(Inspected(call, job, log))

    def fetch(self, trace: str) -> tuple[Fetched, bytes]:
        call, body = self._send("GET", f"/v1/traces/{trace}")
        return self._noted(Fetched(call, trace, sha256(body) if call.is_ok else "")), body

    def fetch_copy(self, trace: str) -> tuple[Fetched, bytes]:
        """For a client of one store. A blob comes behind a line of hashes."""
        call, sealed = self._send("GET", f"/blobs/{trace}")
        body = sealed.partition(b"\n")[2]
        return self._noted(Fetched(call, trace, sha256(body) if call.is_ok else "")), body

    def examine(self, job: str, original: bytes, result_id: str | None = None) -> Examined:
        path = f"/v1/traces/{result_id}" if result_id else f"/v1/jobs/{job}/result"
        call, body = self._send("GET", path)
        result = _read_result(body, parse_cover(original)) if call.is_ok else None
        return self._noted(Examined(call, job, result_id, result))

    def list_bugs(self) -> BugsListed:
        call, body = self._send("GET", "/v1/bugs")
        bugs = json.loads(body)["bugs"] if call.is_ok else []
        ids = tuple(each["bug"] for each in bugs if each["state"] != "unsorted")
        unsorted = tuple(each["bug"] for each in bugs if each["state"] == "unsorted")
        return self._noted(BugsListed(call, ids, unsorted))

    def list_packed(self, bug: str) -> PackedListed:
        call, body = self._send("GET", f"/v1/bugs/{bug}/duplicates?limit={_LONGEST_LIST}")
        traces = tuple(json.loads(body)["traces"]) if call.is_ok else ()
        return self._noted(PackedListed(call, traces))

    def merge(self, bug: str, into: str, key: str) -> Call:
        request = msgspec.json.encode({"into": into})
        call, _ = self._send("POST", f"/v1/bugs/{bug}/merge?key={key}", request)
        return self._noted(Regrouped(call, bug, should_lead_to=into)).call

    def undo_merge(self, bug: str, into: str, key: str) -> Call:
        call, _ = self._send("POST", f"/v1/bugs/{into}/split?key={key}", b'{"jobs": []}')
        return self._noted(Regrouped(call, bug, should_lead_to=bug)).call

    def split_off(self, bug: str, job: str, key: str) -> SplitOff:
        request = msgspec.json.encode({"jobs": [job]})
        call, body = self._send("POST", f"/v1/bugs/{bug}/split?key={key}", request)
        return self._noted(SplitOff(call, job, json.loads(body)["bug"] if call.is_ok else None))

    def follow(self, bug: str) -> Followed:
        call, body = self._send("GET", f"/v1/bugs/{bug}")
        if not call.is_ok:
            return self._noted(Followed(call, bug))
        detail = json.loads(body)
        found, failures = detail["bug"], tuple(each["job"] for each in detail["failures"])
        said = found | {"check": found["check"]["reason"] if found["check"] else ""}
        notes = {note: said[note] for note in NOTES if said[note]}
        return self._noted(Followed(call, bug, found["bug"], failures, notes, found["state"]))

    def edit(self, bug: str, note: str, text: str) -> Call:
        path, request = "edit", {note: text}
        if note == "check":
            path = "checks"
            request = {"verdict": "fixed", "reason": text, "build": text}
            request["digest"] = sha256(text.encode())
        call, _ = self._send(
            "POST", f"/v1/bugs/{bug}/{path}?key={text}", json.dumps(request).encode()
        )
        return self._noted(Edited(call, bug, note, text)).call

    def store_build(self, request: bytes, target: str) -> BuildStored:
        call, body = self._send("POST", f"/v1/builds?use=campaign&key={target}", request)
        blob = json.loads(body)["blob"] if call.is_ok else None
        return self._noted(BuildStored(call, target, blob))

    def lend_build(self, request: bytes) -> object:
        """Uploads a build that is only for replays, and so is never listed among the builds.

        Gives the name by which a request for replays refers to it.
        """
        call, body = self._send("POST", "/v1/builds?use=replays", request)
        self._noted(BuildStored(call, ""))
        return json.loads(body) if call.is_ok else None

    def list_builds(self) -> BuildsListed:
        call, body = self._send("GET", "/v1/builds")
        builds = json.loads(body)["builds"] if call.is_ok else []
        ours = tuple(each["target"] for each in builds if each["target"].startswith(BUILDER))
        return self._noted(BuildsListed(call, ours))

    def commonest_bug(self) -> tuple[str, dict[str, str]]:
        """The id of the bug with the most failures, and the shape of each of those by its job."""
        call, body = self._send("GET", "/v1/bugs")
        listed = json.loads(body)["bugs"] if call.is_ok else []
        sizes = {each["bug"]: each["failures"] for each in listed if each["state"] != "unsorted"}
        if not sizes:
            return "", {}
        bug = max(sizes, key=lambda each: sizes[each])
        call, body = self._send("GET", f"/v1/bugs/{bug}")
        failures = json.loads(body)["failures"] if call.is_ok else []
        return bug, {each["job"]: each["shape"] for each in failures}

    def sees_only_idle_workers(self) -> bool:
        call, body = self._send("GET", "/v1/farm")
        view = json.loads(body) if call.is_ok else None
        return view is not None and view["idle_workers"] == view["workers"]

    def shifts_of(self, night: str) -> int | None:
        """How many shifts of this night are on workers or wait for one, if the farm says."""
        call, body = self._send("GET", "/v1/farm")
        shares = json.loads(body)["shares"] if call.is_ok else ()
        own = (each for each in shares if each["group"] == "campaigns" and night in each["job"])
        return sum(each["running"] + each["waiting"] for each in own) if call.is_ok else None

    def _noted(self, event: Recorded) -> Recorded:
        self._recorder.add(event)
        return event

    def _send(self, method: str, path: str, content: bytes | None = None) -> tuple[Call, bytes]:
        url = self.rng.choice(self.urls)
        sent_s = time.time()
        try:
            response = self._http.request(method, url + path, content=content)
        except httpx.TransportError as error:
            was_sent = not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
            outcome: Outcome = "unknown" if was_sent else "refused"
            return Call(self.name, url, sent_s, time.time(), outcome, "no-answer", repr(error)), b""
        call = Call(self.name, url, sent_s, time.time(), "ok")
        return (call if response.is_success else _failed(call, response)), response.content

    def _command(self, *arguments: str) -> tuple[Call, dict[str, Any]]:
        farm = {"WINNOW_URL": ",".join(self._access.urls), "WINNOW_TOKEN": self._access.token}
        farm |= {"WINNOW_CA_FILE": self._access.authority} if self._access.authority else {}
        sent_s = time.time()
        done = subprocess.run(
            [*WINNOW, *arguments, "--json"], env=os.environ | farm, capture_output=True
        )
        call = Call(self.name, "command", sent_s, time.time(), "ok")
        printed = json.loads(done.stdout or "{}")
        if done.returncode == 0:
            return call, printed
        outcome: Outcome = "broken"
        if done.returncode == 3:
            outcome = "unknown" if printed.get("outcome") == "unknown" else "refused"
        error = printed.get("error", done.stderr.decode()[-500:])
        return replace(call, outcome=outcome, code=f"exit {done.returncode}", error=error), printed


def _failed(call: Call, response: httpx.Response) -> Call:
    try:
        problem = response.json()
        code, error = problem["code"], problem["error"]
    except (ValueError, KeyError):
        return replace(call, outcome="broken", error=f"{response.status_code} {response.text}")
    otherwise: Outcome = "rejected" if response.is_client_error else "broken"
    outcome = _OUTCOMES.get(response.status_code, otherwise)
    return replace(call, outcome=outcome, code=code, error=error)


def _status(fields: dict[str, Any]) -> Status:
    digest = sha256(msgspec.json.encode(fields, order="sorted"))[:12]
    return msgspec.convert(fields | {"digest": digest}, Status)


def _read_result(data: bytes, original: Cover) -> Result:
    try:
        cover = parse_cover(data)
        attachments = cover.attachments
        certificate = read_certificate(attachments)
        if certificate is None:
            return Result(sha256(data), flaw="it has no certificate")
        numbers, kept = [each.number for each in certificate.attempts], certificate.subsequence
        logs = tuple(
            _read_log(number, attached_log(cover, log_name(number)), original, kept)
            for number in numbers
            if log_name(number) in attachments
        )
    except BadInputError as error:
        return Result(sha256(data), flaw=str(error))
    return Result(sha256(data), kept.inputs, logs, original.header.run_id)


def _read_log(number: int, log: Trace, original: Cover, kept: Subsequence) -> ReplayLog:
    recorded, seen = original.summary.violation, log.summary.violation
    is_same = recorded is not None and seen is not None and same_violation(recorded, seen)
    played = [record for record in log.records if isinstance(record, Input)]
    inputs = tuple(inputs_used(played, kept, log.header.topology, is_same))
    is_of_this_target = log.header.target == original.header.target
    return ReplayLog(number, log.header.run_id, inputs, is_same and is_of_this_target)
