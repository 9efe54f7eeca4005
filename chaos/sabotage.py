"""python -m chaos.sabotage [NAME ...]: shows that each check can fail.

Each sabotage edits a copy of Winnow, runs a farm from that copy through the matching faults, and
must be caught by the matching check. Exits with 1 if one gets away.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from chaos import checks
from chaos.edits import EARLY_RESULTS, Edit, edited_copy
from chaos.history import FILE_NAME, History, read_events


class Sabotage(NamedTuple):
    caught_by: str
    rounds: tuple[str, ...]
    edits: tuple[Edit, ...]
    load: str = "--light"


_CALM = ("clock-skew:worker",) * 4
_ANSWER_BEFORE_SAVING = (
    Edit("farm/frontend/api/routing.py", "await farm.require_writable()", "pass"),
    Edit(
        "farm/intake/desk.py",
        "blob = await self._put(msgspec.msgpack.encode(plan))",
        "data = msgspec.msgpack.encode(plan); blob = hashing.blob_id(data)",
    ),
    Edit(
        "farm/intake/desk.py",
        'async with self.claiming(key, "campaign"):',
        "async def save(): await self._put(data); [await self._create(job) for job in runs]\n"
        "        asyncio.create_task(save())\n"
        "        return [job.job for job in runs]\n"
        "        if False:",
    ),
)

_OWN_CLOCK = (Edit("farm/storage/access/clock.py", "if not self.is_set.is_set():", "if True:"),)

SABOTAGES = {
    "a-controller-may-take-all": Sabotage(
        "jobs-end-right",
        ("run-greedy-controllers",),
        (Edit("farm/worker/limits.py", "used[resource] += amount", "pass"),),
    ),
    "deep-folders-stop-a-worker": Sabotage(
        "farm-recovers",
        ("run-greedy-controllers",),
        (Edit("trace/removal.py", "suppress(RecursionError)", "suppress()"),),
    ),
    "stores-do-not-sync": Sabotage(
        "traces-survive",
        ("blackout",),
        (Edit("farm/storage/blobs/folder.py", "os.fsync(", "bool("),),
    ),
    "the-ledger-is-not-synced": Sabotage(
        "accepted-work-is-kept",
        ("blackout",),
        (
            Edit("farm/storage/ledger/copy.py", "synchronous = FULL", "synchronous = OFF"),
            Edit("farm/storage/blobs/folder.py", "os.fsync(", "bool("),
        ),
    ),
    "a-cold-start-takes-any-disk": Sabotage(
        "accepted-work-is-kept",
        ("destroy-the-holders",) * 3,
        (Edit("farm/storage/ledger/quorum.py", "return max(held,", "return min(held,"),),
    ),
    "a-reverted-store-votes": Sabotage(
        "status-moves-forward",
        ("revert-beside-a-bad-disk",),
        (
            Edit("farm/storage/ledger/witnesses.py", "raise WentBackError(", "WentBackError("),
            Edit("farm/storage/ledger/witnesses.py", "A_STRANGER = 3", "A_STRANGER = 0"),
        ),
    ),
    "a-stuck-launcher-is-left-alone": Sabotage(
        "farm-recovers",
        ("freeze-launchers-for-good",),
        (Edit("farm/storage/ledger/watchdog.py", "silent_s += 1", "pass"),),
    ),
    "a-store-is-whole-too-soon": Sabotage(
        "stores-have-no-holes",
        ("power-cut-a-catch-up",) * 3,
        (
            Edit(
                "farm/storage/ledger/blob_supervisor.py", "if self._access.has_bucket:", "if True:"
            ),
        ),
    ),
    "a-blob-has-two-copies": Sabotage(
        "whole-stores-agree",
        _CALM,
        (
            Edit(
                "farm/storage/blobs/client.py",
                "access.has_bucket else COPIES",
                "access.has_bucket else 2",
            ),
            Edit("farm/storage/blobs/placement.py", "plan.lacking[key] = holders", "pass"),
            Edit("farm/storage/blobs/placement.py", "plan.scarce.add(key)", "pass"),
        ),
    ),
    "a-backup-trusts-any-three": Sabotage(
        "backups-are-complete",
        _CALM * 2 + ("back-up-among-faults",) * 2,
        (
            Edit("farm/storage/blobs/client.py", "doubtful < COPIES", "len(listings) >= COPIES"),
            Edit("farm/operate/backup.py", "missing=_still", "missing=[] and _still"),
            Edit("farm/operate/backup.py", "await self._fetch_named()", "pass"),
        ),
    ),
    "an-edit-is-dropped": Sabotage(
        "edits-are-kept",
        _CALM * 4,
        (
            Edit(
                "farm/bugs/notes.py",
                "case records.Edited(bug, edit):",
                "case records.Edited(bug, edit) if 0:",
            ),
        ),
    ),
    "any-failure-reopens-a-bug": Sabotage(
        "fixed-bugs-stay-fixed",
        ("fail-after-a-fix",),
        (Edit("farm/bugs/states.py", "if True not in answers:", "if not answers:"),),
        "--nights",
    ),
    "only-the-last-build-is-listed": Sabotage(
        "builds-are-kept",
        _CALM * 2,
        (Edit("farm/bugs/builds.py", "self.stored.append(stored)", "self.stored = [stored]"),),
    ),
    "a-night-books-a-run-twice": Sabotage(
        "nights-add-up",
        _CALM * 12,
        (
            Edit(
                "farm/nights/books.py",
                "self.book.take_shift(shift.topology, lesson)",
                "[self.book.take_shift(shift.topology, lesson) for _ in range(2)]",
            ),
        ),
    ),
    "a-night-books-a-failure-twice": Sabotage(
        "nights-add-up",
        ("hand-in-an-old-outbox",),
        (Edit("farm/nights/leading.py", " failures=failures,", " failures=2 * failures,"),),
        "--nights",
    ),
    "replays-ignore-their-build": Sabotage(
        "replays-add-up",
        _CALM * 8,
        (Edit("farm/intake/desk.py", "stored.blob if stored else None", "None"),),
    ),
    "a-batch-of-three": Sabotage(
        "results-are-certified",
        _CALM,
        (Edit("minimize/entries.py", "BATCH_SIZE = 5", "BATCH_SIZE = 3"),),
    ),
    "status-shows-what-is-on-trial": Sabotage(
        "results-never-grow",
        _CALM * 2,
        (
            Edit(
                "farm/job_runs/minimize_run.py",
                "inputs=best.inputs if best else None",
                "inputs=best.inputs if best else "
                "sum(len(each.subsequence.inputs) for each in ledger.running.values())",
            ),
        ),
    ),
    "a-permit-never-runs-out": Sabotage(
        "no-replay-after-verdict",
        ("pause:worker",) * 8,
        (
            Edit(
                "farm/worker/performer.py",
                "start_by_s = await permit()",
                "start_by_s = await permit() + 1000; time.sleep(1)",
            ),
        ),
    ),
    "a-worker-quietly-tries-twice": Sabotage(
        "no-attempt-twice",
        _CALM,
        (
            Edit(
                "farm/worker/performer.py",
                "            attempt = answer.attempt\n",
                "            answer = await self._ask(task, request)\n"
                "            attempt = answer.attempt\n",
            ),
        ),
    ),
    "a-takeover-forgets-the-past": Sabotage(
        "records-never-change",
        ("clock-skew:store", "kill:coordinator", "pause:coordinator") * 3,
        (
            Edit(
                "farm/records/history.py",
                "def log_name(job_id: str) -> str:\n",
                "def log_name(job_id: str) -> str:\n    job_id += str(__import__('os').getpid())\n",
            ),
        ),
    ),
    "status-comes-from-a-cache": Sabotage(
        "status-moves-forward",
        ("isolate:coordinator", "pause:coordinator") * 2,
        (
            Edit(
                "farm/intake/desk.py",
                "        await self._catalog.refresh()\n"
                "        job = self._catalog.find(job_id, team)",
                "        job = self._catalog.find(job_id, team)",
            ),
        ),
    ),
    "a-campaign-is-accepted-on-trust": Sabotage(
        "no-work-without-quorum", ("lose-the-quorum",) * 8, _ANSWER_BEFORE_SAVING
    ),
    "an-accepted-campaign-is-dropped": Sabotage(
        "accepted-work-is-kept", ("lose-the-quorum",) * 8, _ANSWER_BEFORE_SAVING
    ),
    "keys-are-ignored": Sabotage(
        "requests-act-once",
        _CALM * 4,
        (Edit("farm/frontend/api/common.py", "key or uuid.uuid4().hex", "uuid.uuid4().hex"),),
    ),
    "nobody-takes-over": Sabotage(
        "jobs-end-right",
        ("clock-skew:store", "kill-whoever-acknowledged"),
        (Edit("farm/scheduling/peers.py", "TAKE_OVER_S = ", "TAKE_OVER_S = 1e6 + "),),
    ),
    "a-wiped-store-never-returns": Sabotage(
        "farm-recovers",
        ("empty-disk:store",),
        (
            Edit(
                "farm/storage/ledger/voter.py",
                "if report.leads:",
                "if report.leads and self.copy.head.version:",
            ),
        ),
    ),
    "a-worker-rests-for-ever": Sabotage(
        "farm-recovers",
        _CALM,
        (
            Edit(
                "farm/worker/node.py",
                "_now_s() + rest_s)",
                "_now_s() + rest_s + 1e6 * ('.worker1.' in self.session))",
            ),
        ),
    ),
    "news-is-posted-only-once": Sabotage(
        "bugs-are-announced",
        ("fail-after-a-fix",),  # which lasts until a bug is listed, however slow the machine is
        (Edit("farm/frontend/webhook.py", "return not complaint", "return True"),),
        "--nights",
    ),
    "the-list-of-jobs-crashes": Sabotage(
        "answers-are-documented",
        _CALM * 2,
        (
            Edit(
                "farm/frontend/api/reading.py", "if len(found) == limit", "if 1 / (limit - 60) == 0"
            ),
        ),
    ),
    "a-coordinator-trusts-its-clock": Sabotage("traces-survive", ("one-wrong-clock",), _OWN_CLOCK),
    "a-night-ends-by-one-clock": Sabotage(
        "nights-last-their-time", ("one-wrong-clock",), _OWN_CLOCK
    ),
    "one-machine-is-trusted": Sabotage(
        "one-machine-certifies-nothing",
        ("pass-for-several-machines",),
        (
            Edit(
                "farm/scheduling/census.py",
                "if has_enough or not self.trusts_one_machine:",
                "if has_enough:",
            ),
        ),
    ),
    "a-machine-checks-itself": Sabotage(
        "no-machine-checks-itself",
        ("pass-for-several-machines",),
        (Edit("farm/job_runs/audits.py", "full(heard, 1,", "full([], 1,"),),
    ),
    "a-batch-goes-to-whoever-asks": Sabotage(
        "batches-are-spread",
        _CALM * 2,
        (Edit("farm/job_runs/audits.py", "full(list(makers),", "full([],"),),
    ),
    "workers-take-the-users-slots": Sabotage(
        "users-keep-their-room",
        ("hold-uploads-open",),
        (Edit("farm/storage/machines/shares.py", "if machine is None:", "if True:"),),
    ),
    "junk-has-no-quota": Sabotage(
        "users-keep-their-room",
        ("upload-junk",),
        (Edit("farm/storage/machines/shares.py", "if since_s + needed_s >", "if 0 >"),),
    ),
    "a-restart-forgets-a-revoked-token": Sabotage(
        "revoked-stays-revoked",
        ("revoke-and-restart",),
        (
            Edit(
                "farm/frontend/api/common.py",
                "look_up() is None or not self.tokens.was_read_within(FRESH_S)",
                "look_up() is None or to_change",
            ),
        ),
    ),
    "a-restart-forgets-a-revoked-key": Sabotage(
        "revoked-stays-revoked",
        ("revoke-and-restart",),
        (
            Edit(
                "farm/storage/machines/gatekeeper.py",
                "self._read_s = -math.inf",
                "self._read_s = math.inf",
            ),
        ),
    ),
    "a-later-result-counts-the-earlier-too": Sabotage(
        "results-never-grow",
        _CALM * 2,
        (
            *EARLY_RESULTS,
            Edit(
                "farm/coordinator/tenure.py",
                "    job = replace(progress.applied_to(job),",
                "    if job.inputs and progress.result not in (None, job.result):\n"
                "        progress = replace(progress, inputs=progress.inputs + job.inputs)\n"
                "    job = replace(progress.applied_to(job),",
            ),
        ),
    ),
    "a-refusal-takes-its-time": Sabotage(
        "refusal-within-5-s",
        ("run-out-of-room",) * 2,
        (
            Edit(
                "farm/frontend/api/common.py",
                "raise self.refusal(",
                "await asyncio.sleep(5.5); raise self.refusal(",
            ),
        ),
    ),
    "a-takeover-takes-a-minute": Sabotage(
        "resumption-within-30-s",
        ("lose-two",) * 6,
        (Edit("farm/scheduling/peers.py", "TAKE_OVER_S = ", "TAKE_OVER_S = 52 + "),),
    ),
}


def is_caught(name: str) -> bool:
    caught_by, rounds, edits, load = SABOTAGES[name]
    with tempfile.TemporaryDirectory(dir="/var/tmp") as scratch:
        source, run = Path(scratch, "src"), Path(scratch, "run")
        edited_copy(edits, source)
        command = [sys.executable, "-m", "chaos", load, "--folder", str(run)]
        command += ["--rounds", *rounds]
        env = os.environ | {"PYTHONPATH": str(source)}
        done = subprocess.run(command, env=env, stdout=subprocess.PIPE, text=True, check=False)
        if "traces-survive" not in done.stdout:
            print(f"NO VERDICT on {name}: the run itself failed", flush=True)
            return False
        history = History(read_events(run / FILE_NAME))
    findings = checks.broken(history, checks.PROMISES | checks.DEADLINES)
    if caught_by not in findings:
        print(f"GOT AWAY {name} (broken: {[*findings]})", flush=True)
        return False
    sentences = findings[caught_by]
    print(f"caught   {name}, by {caught_by}, {len(sentences)} times: {sentences[0]}", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m chaos.sabotage", description=__doc__)
    parser.add_argument("names", nargs="*", help=f"of {', '.join(SABOTAGES)}")
    parser.add_argument("--jobs", type=int, default=1, help="each takes about two cores")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.jobs) as pool:
        caught = list(pool.map(is_caught, arguments.names or SABOTAGES))
    return 0 if all(caught) else 1


if __name__ == "__main__":
    sys.exit(main())
