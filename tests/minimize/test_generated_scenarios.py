"""Whatever the scenario, its recording, replay, result and exported result all fail alike."""

import json
import random
from pathlib import Path
from typing import Any

import pytest

from tests.minimize.toy import make_target, winnow

LINKS = [(1, 2), (3, 4), (5, 6), (7, 8), (9, 10), (11, 12)]
# Each has a second crash, which comes if the input at switch FIRST or a wait is left out.
BUGS = {
    "two inputs": """
        def react(switch):
            if switch == LAST:
                sys.exit("FATAL planted" if FIRST in down else "FATAL decoy")
    """,
    "a wait between them": """
        seen_s = {}
        def react(switch):
            now_s = seen_s.setdefault(switch, time.monotonic())
            if switch == LAST:
                is_late = now_s - seen_s.get(FIRST, now_s) > 4
                sys.exit("FATAL planted" if is_late else "FATAL decoy")
    """,
    "a wait before both": """
        began_s = time.monotonic()
        def react(switch):
            if switch == LAST:
                is_late = time.monotonic() - began_s > 4 and FIRST in down
                sys.exit("FATAL planted" if is_late else "FATAL decoy")
    """,
}
LONG_WAIT_S = 6


def generate(bug: str, seed: int) -> tuple[str, list[dict[str, Any]]]:
    """Returns a controller's code, and a scenario that sets its bug off among other inputs."""
    chance = random.Random(f"{bug} {seed}")
    first, last, *others = chance.sample(LINKS, len(LINKS))
    links = chance.choices(others, k=6)
    links.insert(0 if bug == "a wait before both" else chance.randrange(len(links)), first)
    lines: list[dict[str, Any]] = []
    down: set[tuple[int, int]] = set()
    for link in (*links, last):
        if lines and (link == last or chance.random() < 0.5):
            lines.append({"do": "settle"})
        down ^= {link}
        action = "link-down" if link in down else "link-up"
        lines.append({"do": action, "a": link[0], "b": link[1], "wait": chance.choice((0, 0.1))})
    if bug != "two inputs":
        lines[0 if bug == "a wait before both" else -1]["wait"] = LONG_WAIT_S
    return BUGS[bug].replace("FIRST", str(first[0])).replace("LAST", str(last[0])), lines


def crash_in(run: dict[str, Any]) -> str:
    return str(run["violation"] and run["violation"]["witnesses"][0]["place"])


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("bug", BUGS)
def test_a_recording_its_replay_its_result_and_the_export_fail_alike(
    bug: str, seed: int, tmp_path: Path
) -> None:
    code, lines = generate(bug, seed)
    target = make_target(tmp_path / "toy", code)
    scenario, trace, result, export = (
        tmp_path / name for name in ("scenario", "failure.trace", "result.trace", "export")
    )
    scenario.write_text("\n".join(map(json.dumps, lines)))
    runs = [winnow("record", target, "-t", "ring:12", "-s", scenario, "-o", trace)[1]]
    runs += winnow("replay", trace)[1]["attempts"]
    assert winnow("minimize", trace, "-o", result, "--jobs", 2)[1]["inputs"] == 2
    runs += winnow("replay", result)[1]["attempts"]
    winnow("export", result, "--format", "scenario", "-o", export)
    runs.append(winnow("record", target, "-t", "ring:12", "-s", export)[1])
    assert [*map(crash_in, runs)] == ["FATAL planted"] * 4
