"""What must hold once flooded nights have ended. Each function yields the promises that broke."""

import os
import random
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from chaos.client import WINNOW
from chaos.flooded.caller import Caller
from chaos.flooded.crew import OutboxWatch
from winnow.trace.hashing import blob_id

_DIGITS = 16  # of its hash, in the id of a packed trace
_SEARCH_S = 300


def packed_ids(team: Caller, night: str) -> list[str]:
    bugs = [bug["bug"] for bug in team.json("/v1/bugs")["bugs"]]
    return [each for bug in bugs for each in team.duplicates(bug) if each.startswith(night)]


def every_trace_is_kept_and_counted(team: Caller, night: str, watch: OutboxWatch) -> Iterator[str]:
    packed, report = packed_ids(team, night), team.json(f"/v1/nights/{night}")
    with_jobs = [job["trace"] for job in team.jobs() if job.get("part_of") == night]
    hashes = {each: each.rpartition("-")[2][:_DIGITS] for each in [*packed, *with_jobs]}
    kept = set(hashes.values())
    lost = {each for each in watch.seen[night] if each[:_DIGITS] not in kept}
    print(
        f"{team.name}: {len(watch.seen[night])} traces were seen, and the farm has {len(kept)} "
        f"({len(packed)} in packs, {len(with_jobs)} with jobs). {len(lost)} are gone, and "
        f"it says that it lacks {report['missing_failures']}. {report['outcomes']['runs']} "
        f"{report['verdict']}",
        flush=True,
    )
    if not packed:
        yield f"J60 is untried: night {night} has no packed trace"
    if lost - watch.destroyed:
        yield f"J60: night {night} has lost {sorted(lost - watch.destroyed)}"
    if len({hashes[it] for it in packed}) < len(packed) or len({*with_jobs}) < len(with_jobs):
        yield f"J60: night {night} lists a trace twice"
    counts = {
        "its bugs": sum(count for _, count in report["bugs"]),
        # A packed trace that has been submitted by its id still counts once.
        "the list of bugs": sum(bug["failures"] for bug in team.json("/v1/bugs")["bugs"]),
    }
    for where, count in counts.items():
        if count != len(kept):
            yield f"J60: night {night} has {len(kept)} traces, and {count} by {where}"
    # A worker may be lost before it has told of its last run.
    if len(lost) > report["missing_failures"] + report["lost_reports"]:
        yield f"J41: night {night} lacks {len(lost)} traces, and says {report['missing_failures']}"
    if report["verdict"]["name"] != "failed":
        yield f"J41: night {night} has failures, and the verdict {report['verdict']}"
    with ThreadPoolExecutor(4) as pool:
        answers = pool.map(lambda each: team.ask(f"/v1/traces/{each}"), hashes)
        for (each, start), answer in zip(hashes.items(), answers, strict=True):
            if not blob_id(answer.content).startswith(start):
                yield f"B1: trace {each} gets {answer.status_code}, or other bytes"


def a_packed_trace_is_minimized(team: Caller, night: str, rng: random.Random) -> Iterator[str]:
    env = os.environ | {"WINNOW_URL": ",".join(team.urls), "WINNOW_TOKEN": team.token}
    packed = packed_ids(team, night)
    for trace in rng.sample(packed, min(len(packed), 2)):
        done = subprocess.run([*WINNOW, "submit", trace], env=env, capture_output=True, text=True)
        if done.returncode:
            yield f"J60: {trace} cannot be submitted: {done.stderr}"
    for job in await_the_jobs(team):
        is_submitted = job["kind"] == "minimize" and not job.get("part_of")
        if is_submitted and (job["state"], job["inputs"]) != ("done", 1):
            yield f"J60: job {job['job']} is {job['state']}, with {job['inputs']} inputs"


def an_archived_job_is_whole(team: Caller, job: str) -> Iterator[str]:
    status = team.ask(f"/v1/jobs/{job}")
    parts = ["/history", "/result"] if status.json().get("result") else ["/history"]
    for answer in [status, *(team.ask(f"/v1/jobs/{job}{part}") for part in parts)]:
        if not answer.is_success:
            yield f"J61: {answer.url} of an archived job gets {answer.text}"


def a_sound_build_has_no_failure(team: Caller, night: str, watch: OutboxWatch) -> Iterator[str]:
    report = team.json(f"/v1/nights/{night}")
    print(f"{team.name}: {report['outcomes']} {report['verdict']}", flush=True)
    if watch.seen[night] or report["failing_runs"] or report["verdict"]["name"] == "failed":
        yield f"B11: the sound build of night {night} has failed: {sorted(watch.seen[night])}"


def a_stranger_sees_nothing(team: Caller, night: str, stranger: Caller) -> Iterator[str]:
    jobs, bugs = team.jobs(), [bug["bug"] for bug in team.json("/v1/bugs")["bugs"]]
    files = [job.get(key) for job in jobs for key in ("trace", "result", "explanation")]
    for job in [each for each in jobs if each.get("result")][:3]:
        files += [it["log"] for it in team.json(f"/v1/jobs/{job['job']}/history")["attempts"]]
    own = {job.get("explanation") for job in stranger.jobs()}
    paths = [f"/v1/nights/{night}", *(f"/v1/jobs/{job['job']}" for job in jobs)]
    paths += [f"/v1/traces/{it}" for it in [*packed_ids(team, night)[:50], *{*files} - own] if it]
    paths += [f"/v1/files/{job['trace'][:12]}" for job in jobs if job.get("trace")]
    failures = [it["job"] for bug in bugs for it in team.json(f"/v1/bugs/{bug}")["failures"]]
    for each in [*bugs, *(it for it in failures if "-" in it)]:
        paths += [f"/v1/bugs/{each}", f"/v1/bugs/{each}/duplicates", f"/v1/files/{each}"]
    if shown := [path for path in paths if stranger.ask(path).status_code != 404]:
        yield f"X18: {stranger.name} is shown {len(shown)} things of {team.name}'s: {shown[:3]}"
    if {job["job"] for job in jobs} & {job["job"] for job in stranger.jobs()}:
        yield f"X18: the list of {stranger.name} has jobs of {team.name}'s"


def view_of(team: Caller, night: str, url: str) -> dict[str, Any]:
    """What one coordinator tells a team. It stays the same while the farm has no work."""
    bugs = team.json("/v1/bugs?since_unix_s=0", url=url)
    view = {
        "jobs": team.jobs(url),
        "bugs": bugs,
        "night": team.json(f"/v1/nights/{night}", url=url),
    }
    for bug in (each["bug"] for each in bugs["bugs"]):
        view[f"bug {bug}"] = team.json(f"/v1/bugs/{bug}", url=url)
        view[f"the duplicates of {bug}"] = team.duplicates(bug, url)
    return view


def await_the_jobs(caller: Caller) -> list[dict[str, Any]]:
    deadline_s = time.monotonic() + _SEARCH_S
    while True:
        jobs = caller.jobs()
        is_busy = any(job["state"] in ("queued", "running") or job.get("owner") for job in jobs)
        if not is_busy or time.monotonic() > deadline_s:
            return jobs
        time.sleep(2)
