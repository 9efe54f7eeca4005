"""Takes one case through Winnow's commands, as a user's script would."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

from bench.second_controller.cases import Case

WINNOW = str(Path(sys.executable).with_name("winnow"))
TIMES = 5
FLAKY = ("stale-barrier", "early-move")
RECORDINGS_OF_A_FLAKY_CAUSE = 4


class Trial:
    """One case, with all its files in one folder."""

    def __init__(self, case: Case, folder: Path) -> None:
        self.case = case
        self.folder = folder / case.name
        self.buggy = case.write_target(self.folder / "buggy", [case.bug])
        self.mended = case.write_target(self.folder / "mended", [])
        self.trace = self.folder / "whole.winnow"
        self.result = self.folder / "result.winnow"

    def winnow(self, *words: object) -> str:
        with (self.folder / "stderr.txt").open("a") as stderr:
            command = [WINNOW, *map(str, words)]
            print("$", *command, file=stderr, flush=True)
            done = subprocess.run(command, stdout=subprocess.PIPE, stderr=stderr, text=True)
        return done.stdout

    def ask(self, *words: object) -> Any:
        return json.loads(self.winnow(*words, "--json"))

    def record(self, target: Path, scenario: Path, trace: Path) -> Any:
        topology = self.case.topology
        return self.ask(
            "record", target, "--topology", topology, "--scenario", scenario, "-o", trace
        )

    def recording(self) -> dict[str, object]:
        scenario = self.folder / "scenario.jsonl"
        scenario.write_text("".join(json.dumps(line) + "\n" for line in self.case.scenario()))
        for _ in range(RECORDINGS_OF_A_FLAKY_CAUSE if self.case.bug in FLAKY else 1):
            answer = self.record(self.buggy, scenario, self.trace)
            if answer["violation"]:
                break
        return {
            "invariant": answer["violation"] and answer["violation"]["invariant"],
            "recorded": [answer["inputs"], answer["events"], round(answer["seconds"], 1)],
        }

    def replaying(self) -> dict[str, object]:
        whole = self.ask("replay", self.trace, "--times", 3)
        mended = self.ask("replay", self.trace, "--target", self.mended)
        return {
            "reproduced_of_3": whole["reproduced"],
            "replay_s": round(whole["seconds"] / 3, 1),
            "reproduced_when_mended": mended["reproduced"],
        }

    def minimizing(self, jobs: int) -> dict[str, object]:
        self.result.unlink(missing_ok=True)
        answer = self.ask("minimize", self.trace, "-o", self.result, "--jobs", jobs)
        figures = {key: answer[key] for key in ("inputs", "orderings", "replays", "seconds")}
        if not self.result.exists():
            return figures
        again = self.ask("replay", self.result, "--times", TIMES)
        mended = self.ask("replay", self.result, "--times", 2, "--target", self.mended)
        return figures | {"result_of_5": again["reproduced"], "mended_of_2": mended["reproduced"]}

    def exporting(self) -> dict[str, object]:
        scenario = self.folder / "exported.jsonl"
        scenario.write_text(self.winnow("export", self.result, "--format", "scenario"))
        lines = [json.loads(line) for line in scenario.read_text().splitlines()]
        trace = self.folder / "exported.winnow"
        runs = [self.record(self.buggy, scenario, trace) for _ in range(TIMES)]
        return {
            "kept": [line.get("id", line["do"]) for line in lines if line["do"] != "settle"],
            "export_of_5": sum(run["violation"] is not None for run in runs),
        }

    def run(self, steps: list[str], jobs: int) -> dict[str, object]:
        row: dict[str, object] = {"case": self.case.name}
        if "record" in steps:
            row |= self.recording()
            if row["invariant"] is None:
                return row
        if "replay" in steps:
            row |= self.replaying()
        if "minimize" in steps:
            row |= self.minimizing(jobs)
        if "export" in steps and self.result.exists():
            row |= self.exporting()
        return row | {"load": round(os.getloadavg()[0])}
