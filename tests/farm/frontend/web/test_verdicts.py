"""In a browser, each page of a real farm agrees with the exit status of `winnow night`."""

import os
import re
import signal
from pathlib import Path

from playwright.sync_api import Page, expect

from tests.browsing import browsing
from tests.cli.test_commands import as_json
from tests.farm.frontend.web.test_pages import PATIENCE_MS, sign_in
from tests.night.toys import bug_of, farm, record_cuts, toy_target  # noqa: F401 (a fixture)
from winnow.farm.operate.local import LocalFarm

# ruff: noqa: F811

SHOWN_FOR = {0: "passed", 1: "failed", 3: "unjudged"}


def _night(target: Path, status: int, *more: str) -> str:
    no_fuzzing = ("--count", "1", "--events", "0")
    return str(as_json("night", target, "-t", "ring:4", *no_fuzzing, *more, status=status)["job"])


def _expect_on_every_page(page: Page, url: str, night: str, status: int) -> None:
    row = f"tr:has(a[href='/jobs/{night}'])"
    for path, place in (("/", row), ("/jobs", row), (f"/jobs/{night}", "main")):
        page.goto(url + path)
        expect(page.locator(f"{place} .tag").first).to_have_text(SHOWN_FOR[status])
        assert bool(page.locator(f"{place} .good").count()) == (status == 0), path


def test_every_page_agrees_with_a_nights_exit_status(farm: LocalFarm, tmp_path: Path) -> None:
    nights = {0: _night(toy_target(tmp_path / "correct"), 0)}
    buggy = toy_target(tmp_path / "buggy", "crash")
    bug = bug_of(record_cuts(buggy, tmp_path / "failure.trace", (1, 2)))
    nights[1] = _night(buggy, 1)  # its fuzzing finds nothing, and its replays find the known bug
    for node in farm.nodes():
        if node.role == "worker":
            node.signal(signal.SIGKILL)
    as_json("mute", bug, "--reason", "it must not decide the next night")
    nights[3] = _night(buggy, 3, "--hours", "0.001")

    url = farm.config().urls[0]
    with browsing(url) as page:
        sign_in(page, url, os.environ["WINNOW_TOKEN"])
        for status, night in nights.items():
            _expect_on_every_page(page, url, night, status)
        page.goto(url)
        expect(page.locator("main > section").first).to_contain_text("has no verdict on build")
        page.goto(f"{url}/jobs/{nights[1]}")
        expect(page.locator(f"tr:has(a[href='/bugs/{bug}'])")).to_contain_text("still there")

        _, *others = (node for node in farm.nodes() if node.role == "coordinator")
        for node in others:
            node.signal(signal.SIGKILL)
        page.goto(f"{url}/farm")
        names = [node.name for node in others]
        expect(page.locator("#coordinators .bad")).to_have_text(names, timeout=PATIENCE_MS)
        expect(page.locator("main")).to_contain_text("There are no workers")


def test_the_pages_of_a_night_whose_build_does_not_start_agree_with_its_verdict(
    farm: LocalFarm, tmp_path: Path
) -> None:
    target = toy_target(tmp_path / "toy")
    (target / "toy.py").write_text('raise SystemExit("x")')
    told = as_json("night", target, "-t", "ring:4", "--count", "2", status=1)
    assert "(0 clean, 2 failing" in told["headline"]
    command = re.search("`winnow (fetch .*) run.trace`", " ".join(told["complaints"]))
    assert command is not None
    as_json(*command[1].split(), tmp_path / "run.trace")
    url = farm.config().urls[0]
    with browsing(url) as page:
        sign_in(page, url, os.environ["WINNOW_TOKEN"])
        expect(page.locator("#nights td")).to_contain_text(["2 runs", "2 failures"])
        for path in ("/", "/jobs", f"/jobs/{told['job']}"):
            page.goto(url + path)
            text = page.inner_text("main")
            assert not re.search(r"came to a verdict|\b0 runs|\(s\)", text), text
        # The first machine that cannot start a build may be at fault, so its run is lost.
        lost = sum(told["outcomes"].values()) - 2
        assert (
            page.locator(".tile:has-text('no verdict') b").all_inner_texts() == [f"{lost}"][:lost]
        )
