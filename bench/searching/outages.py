"""Minimizes failures of a real process whose bug needs an outage to span its timer.

    python -m bench.searching.outages --runs 5

The controller has a timer of 1.5 s with a random phase. If a tick comes late, it crashes at the
next report of a port. The recorded pause lasts 0.5 s, so it does that one time in three.
"""

import argparse
import json
import tempfile
from pathlib import Path

from tests.minimize.toy import make_target, winnow

CODE = """
    import threading
    was_late = []

    def tick():
        due_s = time.monotonic() + os.urandom(1)[0] / 256 * 1.5
        while True:
            time.sleep(max(due_s - time.monotonic(), 0))
            was_late.append(time.monotonic() - due_s > 0.05)
            due_s += 1.5

    threading.Thread(target=tick, daemon=True).start()

    def react(switch):
        assert not any(was_late)
"""
SCENARIO = (
    {"do": "controller-pause", "replica": 0},
    {"do": "controller-resume", "replica": 0, "wait": 0.5},
    {"do": "settle"},
    {"do": "link-down", "a": 1, "b": 2},
)


def search(folder: Path) -> str:
    target, scenario = make_target(folder / "toy", CODE), folder / "scenario.jsonl"
    scenario.write_text("\n".join(map(json.dumps, SCENARIO)))
    trace, result = folder / "failure.trace", folder / "minimal.trace"
    while (status := winnow("record", target, "-t", "ring:4", "-s", scenario, "-o", trace)[0]) != 1:
        assert status == 0, "the controller could not be run"
    found = winnow("minimize", trace, "-o", result)[1]
    if not found["certified"]:
        return str(found["reason"])
    waits_s = [seconds for _, seconds in found["certificate"]["subsequence"].get("gaps", ())]
    back = winnow("replay", result, "--times", 20)[1]["reproduced"]
    size = f"{found['events']} events, waits of {waits_s} s, {found['repeat']} rounds at most"
    return f"{size}, after {found['replays']} replays; back {back} times in 20"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=5)
    for _ in range(parser.parse_args().runs):
        with tempfile.TemporaryDirectory() as folder:
            print(search(Path(folder)), flush=True)


if __name__ == "__main__":
    main()
