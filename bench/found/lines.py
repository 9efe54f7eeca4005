"""One short line for each search, from which the cause of a miss can be read.

    watch-gap 41in GOOD 4ev first=95 end=180 back=10/10 ..o12H,3HH[HHHH,]

After the figures come the replays in the order of their ends, with the batches in brackets. Before
a hit stands its number of inputs, if that is the fewest so far. A capital letter is a replay that
had added or rewritten inputs.

    h  a hit        .  a miss (`,` if forced)        v  void        x  stopped
    b  the recorded violation, but of another bug        o  another violation
"""

import math
from typing import Any

from bench.found.tables import Row
from winnow.replay.attempt import ANOTHER_BUG

_MOST_LETTERS = 70


def in_one_line(row: Row, entries: list[dict[str, Any]]) -> str:
    searched, audited = row.searched, row.audited
    assert searched
    words = [row.failure.bug, f"{row.failure.inputs}in", ",".join(row.shortcomings) or "GOOD"]
    if searched.is_certified:
        repeats = f"x{searched.repeat}" if searched.repeat > 1 else ""
        doubt = "?" if searched.is_in_doubt else ""
        words += f"{searched.size}ev{repeats}{doubt}", f"first={searched.first_s or 0:.0f}"
    words.append(f"end={searched.seconds:.0f}")
    if audited:
        words.append(f"back={audited.further.reproduced}/{audited.further.replays}")
        words += [f"of={audited.bug}"] * (audited.bug != row.bug)
    story = _story_of(entries)
    if len(story) > _MOST_LETTERS:
        story = f"{story[: _MOST_LETTERS // 2]}~{story[-_MOST_LETTERS // 2 :]}"
    return " ".join([*words, story])


def _story_of(entries: list[dict[str, Any]]) -> str:
    started = {each["number"]: each for each in entries if each.get("entry") == "started"}
    story, fewest = "", math.inf
    for entry in entries:
        if entry.get("entry") not in ("ended", "lost"):
            continue
        start = started[entry["number"]]
        played = start["subsequence"]
        letter = _letter_of(entry["attempt"]) if "attempt" in entry else "x"
        if letter == "h" and len(played["inputs"]) < fewest:
            fewest = len(played["inputs"])
            story += str(fewest)
        if played.get("extras") or played.get("rewrites"):
            letter = "," if letter == "." else letter.upper()
        story += f"[{letter}]" if start.get("in_batch") else letter
    return story.replace("][", "")


def _letter_of(attempt: dict[str, Any]) -> str:
    if attempt["outcome"] != "missed":
        return "h" if attempt["outcome"] == "reproduced" else "v"
    if attempt.get("reason", "").startswith(ANOTHER_BUG):
        return "b"
    return "o" if attempt.get("violation") else "."
