"""One bug on a real farm, from the build that brings it in to the one that brings it back.

Half-way, two of the five stores die for good.
"""

import os
import signal
from pathlib import Path
from typing import Any

from bench.farm.rig import wait_until
from tests.cli.farm.test_night import farm, hook  # noqa: F401 (fixtures)
from tests.cli.test_commands import as_json
from tests.fixes.toy_builds import toy_build
from winnow.farm.operate.local import LocalFarm

MODES = {"v1": "", "v2": "crash", "v3": "crash", "v4": "", "v5": "crash"}


def test_a_bug_is_bisected_found_gone_kept_out_and_found_back(
    farm: LocalFarm,  # noqa: F811
    hook: tuple[str, list[Any]],  # noqa: F811
    tmp_path: Path,
) -> None:
    builds = {name: toy_build(tmp_path / name, mode) for name, mode in MODES.items()}

    def night(name: str, status: int = 0, events: int = 0) -> Any:
        """With no events, it fuzzes nothing."""
        options = ("-t", "ring:4", "--count", "1", "--events", str(events), "--fail-on", "new")
        return as_json("night", builds[name], "--build", name, *options, status=status)

    def bug_now() -> Any:
        return as_json("bugs", short)["bug"]

    night("v1")
    night("v2")
    third = night("v3", status=1, events=5000)
    short = third["bugs"][0]["bug"][:6]
    assert [each["label"] for each in bug_now()["brought_in"]] == ["v2"]
    assert as_json("bisect", short)["first_bad"].startswith("v2")
    still = as_json(
        "fixed", short, "--target", builds["v2"], "--build", "v2", "--on-farm", status=1
    )
    assert still["verdict"] == "still-there"

    as_json("rename", short, "It falls over")
    for store in [node for node in farm.nodes() if node.role == "store"][:2]:
        os.killpg(store.pid, signal.SIGKILL)

    assert [each["finding"] for each in night("v4")["known"]] == ["gone"]
    as_json("fetch", short, "-o", tmp_path / "old.trace")
    as_json("status", as_json("submit", tmp_path / "old.trace")["job"], "--wait")
    assert bug_now()["failures"] == 2
    labels = [bug_now()[f"{each}_build"]["label"] for each in ("first", "last", "fixed")]
    assert (bug_now()["state"], labels) == ("fixed", ["v2", "v3", "v4"])

    assert as_json("regress", builds["v4"])["back"] == 0
    assert as_json("regress", builds["v5"], status=1)["back"] == 1
    assert as_json("regress", builds["v5"], "--here", status=1)["back"] == 1
    put_off = toy_build(tmp_path / "put-off") / "target.toml"
    put_off.write_text(f'{put_off.read_text()}THEN_CRASH = "4"\n')
    assert "more at its end" in as_json("regress", put_off, status=1)["bugs"][0]["reason"]
    renamed = toy_build(tmp_path / "renamed", "crash") / "target.toml"
    renamed.write_text(renamed.read_text().replace('"toy"\nreplicas = 1', '"toy-2"\nreplicas = 2'))
    assert as_json("regress", renamed, status=4)["bugs"][0]["verdict"] == "inconclusive"
    assert bug_now()["state"] == "fixed", "a pull request changes nothing"

    assert [each["finding"] for each in night("v5", status=1)["known"]] == ["back"]
    assert (bug_now()["back_build"]["label"], bug_now()["title"]) == ("v5", "It falls over")

    def events() -> list[str]:
        return [news["event"] for news in hook[1] if news["bug"]["bug"].startswith(short)]

    wait_until(lambda: events() == ["new-bug", "fixed", "came-back"], 60)
    as_json("mute", short, "--reason", "known")
    night("v5")
    assert as_json("regress", builds["v5"])["bugs"] == []
