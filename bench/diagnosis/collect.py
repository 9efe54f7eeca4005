"""Fuzzes builds with one bug on, and keeps each failure with the name of that bug."""

import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from bench.diagnosis.failures import DEAD_LINKS, parser_for
from bench.found.subjects import SUBJECTS, TARGETS

BUGS = {
    "dead-links": DEAD_LINKS,
    "kestrel": tuple(SUBJECTS["kestrel16"].bugs),
    "heron": tuple(SUBJECTS["heron"].bugs),
    "osprey": tuple(SUBJECTS["osprey"].bugs),
}


def _fuzz(folder: Path, subject: str, seed: int) -> str:
    bug, trace = BUGS[subject][seed % len(BUGS[subject])], folder / f"{subject}-{seed}.trace"
    if trace.with_suffix(".json").exists():
        return f"{trace.stem}: kept"
    with tempfile.TemporaryDirectory() as scratch:
        build: list[object] = [TARGETS / "kestrel/buggy.toml", "--env", f"KESTREL_BUGS={bug}"]
        if subject == "heron":
            build = [SUBJECTS["heron"].write_target(Path(scratch) / "heron", seed)]
        elif subject == "osprey":
            build = [TARGETS / "osprey/buggy.toml", "--env", f"OSPREY_BUGS={bug}"]
        topology = "leaf-spine:8" if subject == "osprey" else "fat-tree:16"
        words = ["fuzz", *build, "-t", topology, "--seed", seed, "--events", 150_000]
        words += ["--seconds", 150, "-o", trace, "--json"]
        command = [sys.executable, "-m", "winnow", *map(str, words)]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
    if not run.stdout:
        return f"{trace.stem}: FAILED: {run.stderr[-300:]}"
    invariant = (json.loads(run.stdout).get("violation") or {}).get("invariant")
    if not invariant:
        trace.unlink(missing_ok=True)
    label = {"seed": seed, "bug": bug, "invariant": invariant}
    trace.with_suffix(".json").write_text(json.dumps(label))
    return f"{trace.stem}: {bug} {invariant}"


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("--subject", choices=BUGS, required=True)
    arguments = parser.parse_args()
    arguments.folder.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for line in pool.map(partial(_fuzz, arguments.folder, arguments.subject), arguments.seeds):
            print(line, flush=True)


if __name__ == "__main__":
    main()
