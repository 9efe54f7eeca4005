"""Each step for one failure. All go through the command line, so any build can be measured."""

import gzip
import json
import os
import resource
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace

from bench.found.records import Audited, Fuzzed, Replayed, Searched, load, save
from bench.found.subjects import ANOTHER, EVERY_BUG, SUBJECTS, UNKNOWN

FURTHER_REPLAYS = 20
EXPORT_RUNS = 5
REPLAYS_WITHOUT_BUG = 3
_NO_REPLAYS = Replayed(0, 0, 0, 0.0)
# Done, a violation was seen, and not certified. Any other status is a fault of the command.
_ANSWERS = (0, 1, 4)


class CommandFailedError(Exception):
    pass


class Answer(NamedTuple):
    fields: dict[str, Any]
    seconds: float
    core_s: float  # Winnow's and the controller's


@dataclass(frozen=True)
class Bench:
    winnow: Path  # the command under test
    folder: Path
    label: str
    audits_per_core: int = 1  # replays at a time. One in real time sleeps for most of it
    fixed_build: Path | None = None  # a folder of programs that mend a bug which has no switch
    without: str = ""  # kinds of candidate that its searches leave out, with commas between
    is_quick: bool = False  # an audit skips idle time in its replays
    is_thorough: bool = False  # it also runs the export, and switches off the result's bug alone
    further_replays: int = FURTHER_REPLAYS

    def path(self, failure: Fuzzed, suffix: str) -> Path:
        return self.folder / self.label / f"{failure.name}.{suffix}"

    def handed_over(self, failure: Fuzzed) -> Path | None:
        """The result of a search, or else its best uncertified trace."""
        paths = (self.path(failure, each) for each in ("result", "uncertified.result"))
        return next(filter(Path.exists, paths), None)

    def entries_of(self, failure: Fuzzed) -> list[dict[str, Any]]:
        """The log of its search."""
        log = gzip.decompress(self.path(failure, "entries.jsonl.gz").read_bytes())
        return [json.loads(line) for line in log.splitlines()]

    def fuzz(self, name: str, seed: int) -> Fuzzed:
        record, trace = (self.folder / f"{name}-{seed}.{end}" for end in ("json", "trace"))
        if done := load(record, Fuzzed):
            return done
        subject = SUBJECTS[name]
        with tempfile.TemporaryDirectory() as scratch:
            target = subject.write_target(Path(scratch) / "target", seed)
            # Nothing reads the notes during the run. In a folder of any other name Winnow would
            # suspect that, and play each failure again in real time, which is five times as slow.
            notes = Path(scratch) / "__pycache__" / "notes"
            notes.parent.mkdir()
            size = ("--topology", subject.topology, "--events", subject.events)
            weights = (word for each in subject.weights for word in ("--weight", each))
            env = subject.noting(notes) | subject.fuzzing(seed)
            answer = self._ask(
                "fuzz", target, *size, *weights, "--seed", seed, "-o", trace, env=env
            )
            violation = answer.fields["violation"]
            invariant = violation and violation["invariant"]
            bug = UNKNOWN
            if invariant:
                witness = violation["witnesses"][0]
                hurt = [*witness.get("addressees", ()), witness["place"].removeprefix("link ")]
                bug = subject.culprit(seed, invariant, notes, hurt)
        if not invariant:
            trace.unlink()
        events, inputs = answer.fields["events"], answer.fields["inputs"]
        fuzzed = Fuzzed(name, seed, invariant, bug, events, inputs, answer.core_s)
        save(record, fuzzed)
        return fuzzed

    def replay_whole(self, times: int, failure: Fuzzed) -> Replayed:
        record = self.path(failure, "whole.json")
        replayed = load(record, Replayed) or self._replay(
            self._trace_of(failure), times, env=SUBJECTS[failure.subject].replaying()
        )
        save(record, replayed)
        return replayed

    def minimize(self, options: list[str], failure: Fuzzed) -> Searched:
        record = self.path(failure, "search.json")
        if done := load(record, Searched):
            return done
        record.parent.mkdir(parents=True, exist_ok=True)
        result = self.path(failure, "result")
        with tempfile.TemporaryDirectory() as work:
            places = ("-o", result, "--work", work)
            words = "minimize", self._trace_of(failure), *places, *options
            with _seconds_until_it_exists(result) as first_s:
                answer = self._ask(*words, env=SUBJECTS[failure.subject].replaying())
            entries = (Path(work) / "entries.jsonl").read_bytes()
        self.path(failure, "entries.jsonl.gz").write_bytes(gzip.compress(entries))
        fields = answer.fields
        searched = Searched(
            is_certified=fields["certificate"] is not None,
            reason=fields.get("reason") or "",
            inputs=fields["inputs"],
            orderings=fields["orderings"],
            replays=fields["replays"],
            seconds=answer.seconds,
            core_s=answer.core_s,
            form=fields.get("pattern") or fields.get("form"),
            events=fields.get("events"),
            repeat=fields.get("repeat") or 1,
            is_in_doubt=bool(fields.get("doubt")),
            first_s=min(first_s[0], answer.seconds) if first_s else None,
        )
        save(record, searched)
        return searched

    def audit(self, failure: Fuzzed) -> Audited:
        record, result = self.path(failure, "audit.json"), self._audited(failure)
        if done := load(record, Audited):
            return done
        with tempfile.TemporaryDirectory() as scratch_name:
            scratch = Path(scratch_name)
            further = self._replay_further(failure, scratch)
            bug = self._bug_of(failure, scratch, is_back=further.reproduced > 0)
            without_any = self._replay_without(EVERY_BUG, failure, scratch / "correct")
            self._ask("export", result, "--format", "topology", "-o", scratch / "topology.json")
            switches = len(json.loads((scratch / "topology.json").read_text())["switches"])
            audited = Audited(further, bug, switches, 0, 0, None, without_any, not self.is_quick)
            audited = replace(audited, is_bug_alone=failure.bug != UNKNOWN)
            if self.is_thorough:
                failing = self._run_export(failure, result, scratch)
                audited = replace(audited, exports=EXPORT_RUNS, exports_failing=failing)
            if self.is_thorough and bug != UNKNOWN:
                without_bug = self._replay_without(bug, failure, scratch / "fixed")
                audited = replace(audited, without_bug=without_bug)
        save(record, audited)
        return audited

    def _audited(self, failure: Fuzzed) -> Path:
        return self.handed_over(failure) or self.path(failure, "result")

    def _bug_of(self, failure: Fuzzed, scratch: Path, is_back: bool) -> str:
        """Each replay has its own notes, since a controller that starts may cancel earlier ones.

        Without notes, a result is of another bug if it comes back only with the others on.
        """
        subject = SUBJECTS[failure.subject]
        has_notes = bool(subject.noting(scratch))
        if is_back and not has_notes:
            return failure.bug
        for turn in range(REPLAYS_WITHOUT_BUG if subject.bugs else 0):
            notes = scratch / f"notes-{turn}"
            env = subject.replaying() | subject.noting(notes)
            if self._replay(self._audited(failure), 1, env=env).reproduced:
                invariant = failure.invariant or ""
                return subject.culprit(failure.seed, invariant, notes) if has_notes else ANOTHER
        return UNKNOWN

    def _replay_further(self, failure: Fuzzed, scratch: Path) -> Replayed:
        """Replays a result with no other bug on than the recorded one, if that is known.

        Stops after the first half if the result has missed too often to be good.
        """
        wanted, made = self.further_replays, _NO_REPLAYS
        options: list[object] = [] if self.is_quick else ["--real-time"]
        if failure.bug != UNKNOWN:
            subject = SUBJECTS[failure.subject]
            options += "--target", subject.write_alone(scratch / "alone", failure.seed, failure.bug)
        for times in filter(None, (wanted // 2, wanted - wanted // 2)):
            if made.replays - made.reproduced <= wanted // 10 or not made.reproduced:
                made += self._replay(self._audited(failure), times, *options, is_audit=True)
        return made

    def _replay_without(self, bug: str, failure: Fuzzed, folder: Path) -> Replayed | None:
        """Replays a result on a build that lacks this bug. Gives None if there is no such build."""
        subject, result = SUBJECTS[failure.subject], self._audited(failure)
        if subject.bugs:
            target = subject.write_target(folder, failure.seed, without=bug)
            times = min(REPLAYS_WITHOUT_BUG, 1 + self.further_replays // 6)
            return self._replay(result, times, "--target", target)
        if self.fixed_build:
            path = {"PATH": f"{self.fixed_build.resolve()}:{os.environ['PATH']}"}
            return self._replay(result, REPLAYS_WITHOUT_BUG, env=path, is_audit=True)
        return None

    def _run_export(self, failure: Fuzzed, result: Path, scratch: Path) -> int:
        """On the topology that was fuzzed, as one would who has only the scenario."""
        subject = SUBJECTS[failure.subject]
        target = subject.write_target(scratch / "target", failure.seed)
        scenario = scratch / "scenario.jsonl"
        self._ask("export", result, "--format", "scenario", "-o", scenario)
        cores = sorted(os.sched_getaffinity(0)) * self.audits_per_core

        def count_failing(place: int) -> int:
            program = ("taskset", "-c", cores[place], self.winnow)
            words = ("record", target, "-t", subject.topology, "--scenario", scenario)
            runs = [
                self._ask(*words, program=program) for _ in range(place, EXPORT_RUNS, len(cores))
            ]
            violations = (run.fields["violation"] or {} for run in runs)
            return sum(each.get("invariant") == failure.invariant for each in violations)

        with ThreadPoolExecutor(len(cores)) as threads:
            return sum(threads.map(count_failing, range(len(cores))))

    def _replay(
        self,
        trace: Path,
        times: int,
        *options: object,
        env: dict[str, str] | None = None,
        is_audit: bool = False,
    ) -> Replayed:
        with tempfile.TemporaryDirectory() as logs:
            words = ("replay", trace, "--times", times, "--logs", logs, *options)
            if is_audit and self.audits_per_core > 1:
                jobs = self.audits_per_core * len(os.sched_getaffinity(0))
                answer = self._ask(*words, "-j", jobs, env=env)
            else:
                answer = self._ask_on_all_cores(*words, env=env)
        counts = (answer.fields[key] for key in ("replays", "reproduced", "inconclusive"))
        replays, reproduced, inconclusive = counts
        return Replayed(
            replays, reproduced, inconclusive, answer.core_s, len(answer.fields["findings"])
        )

    def _trace_of(self, failure: Fuzzed) -> Path:
        return self.folder / f"{failure.name}.trace"

    def _ask_on_all_cores(self, *words: object, env: dict[str, str] | None = None) -> Answer:
        """With as many replays at a time as this failure has cores."""
        cores = len(os.sched_getaffinity(0))
        return self._ask(*words, *(("-j", cores) if cores > 1 else ()), env=env)

    def _ask(
        self, *words: object, env: dict[str, str] | None = None, program: Sequence[object] = ()
    ) -> Answer:
        if self.without and words[0] == "minimize":
            program = (sys.executable, "-m", "bench.found.without", self.without)
        command = [str(word) for word in (*(program or [self.winnow]), *words, "--json")]
        began_s, began_core_s = time.monotonic(), _children_core_s()
        env = os.environ | (env or {})
        run = subprocess.run(command, capture_output=True, text=True, env=env, check=False)
        if run.returncode not in _ANSWERS or not run.stdout:
            raise CommandFailedError(f"{' '.join(command)}: {run.returncode}\n{run.stderr[-1500:]}")
        seconds, core_s = time.monotonic() - began_s, _children_core_s() - began_core_s
        return Answer(json.loads(run.stdout), round(seconds, 1), round(core_s, 1))


@contextmanager
def _seconds_until_it_exists(path: Path) -> Iterator[list[float]]:
    """The list stays empty if the file is not there when the block ends."""
    began_s, is_over = time.monotonic(), threading.Event()
    seconds: list[float] = []

    def watch() -> None:
        while not (is_over.wait(0.5) or path.exists()):
            pass
        if path.exists():
            seconds.append(round(time.monotonic() - began_s, 1))

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield seconds
    finally:
        is_over.set()
        watcher.join()


def _children_core_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime
