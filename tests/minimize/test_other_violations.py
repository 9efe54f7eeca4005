import json
from pathlib import Path

from tests.minimize.toy import make_target, winnow


def test_a_search_with_no_hit_tells_of_another_violation_though_later_replays_were_clean(
    tmp_path: Path,
) -> None:
    code = f"""
    def react(switch):
        if switch == 1:
            with open({str(tmp_path / "runs")!r}, "a") as runs:
                runs.write(".")
                count = runs.tell()
            if count == 1 or count % 2 == 0:
                raise KeyError if count == 1 else ValueError
    """
    target, scenario = make_target(tmp_path / "toy", code), tmp_path / "scenario.jsonl"
    scenario.write_text(json.dumps({"do": "link-down", "a": 1, "b": 2}))
    trace = tmp_path / "run.trace"
    # A failure that has written a file outside its run would otherwise be recorded a second time.
    options = "-t", "ring:4", "-s", scenario, "--real-time"
    assert winnow("record", target, *options, "-o", trace)[0] == 1
    _, found, _ = winnow("minimize", trace, "-o", tmp_path / "minimal.trace", "--jobs", 1)
    assert "no part of it reproduced: another violation came" in found["reason"]
