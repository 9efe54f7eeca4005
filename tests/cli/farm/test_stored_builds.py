"""`bisect`, `fixed` and `regress` of a farm's bug, with stored builds, bundles and a retention.

Each test starts a real farm with three workers, and uses builds of the toy controller.
"""

import asyncio
import itertools
import json
import math
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from tests.cli.test_commands import KESTREL, as_json, winnow
from tests.fixes import scripted
from tests.fixes.test_handling import as_a_process
from tests.fixes.toy_builds import SCENARIO, crash_trace, toy_build
from winnow import api
from winnow.cli import connection
from winnow.farm.bugs.records import FixCheck
from winnow.farm.bugs.service import Triage
from winnow.farm.operate import readiness
from winnow.farm.operate.local import LocalFarm
from winnow.farm.rechecks.bug_traces import traces_of_bug
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.trace_registry import TraceRegistry
from winnow.farm.storage.access.client import connect

NO_FUZZING = ("-t", "ring:4", "--count", "1", "--events", "0")


@pytest.fixture
def farm(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[LocalFarm]:
    monkeypatch.setenv("WINNOW_INSTALLS", str(tmp_path / "installs"))
    farm = LocalFarm(tmp_path / "farm")
    farm.create_if_new()
    monkeypatch.setenv("WINNOW_URL", ",".join(farm.config().urls))
    monkeypatch.setenv("WINNOW_TOKEN", farm.config().token("submit"))
    try:
        asyncio.run(readiness.bring_up(farm, farm.plan(3)))
        yield farm
    finally:
        farm.stop()


def night(build: Path, label: str, statuses: tuple[int, ...] = (0, 1)) -> Any:
    done = winnow("night", build, "--build", label, *NO_FUZZING, "--json")
    assert done.returncode in statuses, done.stderr
    return json.loads(done.stdout)


def bug_found_in(build: Path, label: str, inputs: list[Any] = SCENARIO) -> str:
    scenario, trace = build.parent / "inputs.jsonl", build.parent / "failure.trace"
    scenario.write_text("".join(f"{json.dumps(line)}\n" for line in inputs))
    options = ("-t", "ring:4", "--scenario", scenario, "--build", label, "-o", trace)
    as_json("record", build, *options, status=1)
    assert as_json("status", as_json("submit", trace)["job"], "--wait")["state"] == "done"
    (bug,) = as_json("bugs")["bugs"]
    return str(bug["bug"])


def assert_is_brought_in_by_v2(bug: str) -> None:
    done = winnow("bisect", bug, "--json")
    named, now = json.loads(done.stdout)["first_bad"], as_json("bugs", bug)["bug"]
    assert (named or "").startswith("v2"), (
        f"v2 brought it in, but bisect names {named} and exits with {done.returncode}; the farm "
        f"now says brought in by {[each['label'] for each in now['brought_in']]}, and first seen "
        f"in {now['first_build']['label']}"
    )


def test_bisect_is_right_when_the_bug_was_first_seen_under_a_later_label_of_its_build(
    farm: LocalFarm, tmp_path: Path
) -> None:
    """v3 is a commit that changed no file of the controller. v4 fixes it, and v6 has it again."""
    modes = {"v1": "", "v2": "crash", "v4": "", "v5": "", "v6": "crash"}
    builds = {name: toy_build(tmp_path / name, mode) for name, mode in modes.items()}
    builds["v3"] = builds["v2"]
    for name in ("v1", "v2", "v3"):
        night(builds[name], name)
    bug = bug_found_in(builds["v3"], "v3")
    for name in ("v4", "v5", "v6"):
        night(builds[name], name)
    assert_is_brought_in_by_v2(bug)


@pytest.mark.parametrize("release", ["v1", "v0"], ids=["a night's build", "never stored before"])
def test_bisect_is_right_though_a_campaign_was_run_on_an_old_release_in_between(
    farm: LocalFarm, tmp_path: Path, release: str
) -> None:
    modes = {"v0": "", "v1": "", "v2": "crash", "v3": "crash", "v4": "crash"}
    builds = {name: toy_build(tmp_path / name, mode) for name, mode in modes.items()}
    night(builds["v1"], "v1")
    night(builds["v2"], "v2")
    as_json("campaign", builds[release], "--build", release, *NO_FUZZING)
    night(builds["v3"], "v3")
    night(builds["v4"], "v4")
    assert_is_brought_in_by_v2(bug_found_in(builds["v4"], "v4"))


async def sweep(farm: LocalFarm, *, spares_originals: bool) -> int:
    """Deletes what is past the retention. An earlier version did not spare the bugs' originals."""
    async with connect(farm.config().coordinator.access, farm.folder.parent) as storage:
        await asyncio.sleep(2)
        triage = Triage(storage.ledger, catalog := Catalog(storage.ledger))
        await triage.refresh()
        return await TraceRegistry(storage, catalog).sweep(
            math.inf, lambda trace: spares_originals and triage.is_original_of_a_bug(trace)
        )


def test_the_trace_of_a_clean_campaign_goes_with_the_retention(
    farm: LocalFarm, tmp_path: Path
) -> None:
    (job,) = as_json("campaign", toy_build(tmp_path / "v1"), *NO_FUZZING)["jobs"]
    assert as_json("status", job, "--wait")["reason"].startswith("no violation")
    assert any(asyncio.run(sweep(farm, spares_originals=True)) for _ in range(15))


def build_that_crashes_if(folder: Path, condition: str) -> Path:
    """`changes` counts those of one switch, and `everywhere` holds those of all."""
    program = toy_build(folder) / "toy.py"
    opening = "async def react(writer: asyncio.StreamWriter, changes: int) -> None:\n"
    added = f"    everywhere.append(1)\n    if {condition}:\n        crash(changes)\n"
    assert opening in program.read_text()
    program.write_text(program.read_text().replace(opening, f"everywhere = []\n{opening}{added}"))
    return folder


def test_a_retention_does_not_turn_still_there_into_fixed(farm: LocalFarm, tmp_path: Path) -> None:
    """The new build is half mended: the result no longer fails on it, and the original does."""
    old = build_that_crashes_if(tmp_path / "v1", "changes == 2")
    new = build_that_crashes_if(tmp_path / "v2", "changes == 2 and len(everywhere) >= 5")
    cut, settle = {"do": "link-down", "a": 1, "b": 2}, {"do": "settle"}
    inputs = [cut | {"a": 3, "b": 4}, settle, cut, settle, cut | {"do": "link-up"}]
    bug = bug_found_in(old, "v1", inputs)
    check = ("fixed", bug, "--target", new, "--build", "v2", "--on-farm")
    asyncio.run(sweep(farm, spares_originals=True))
    assert "original" in as_json(*check, status=1)["reason"]
    asyncio.run(sweep(farm, spares_originals=False))
    later = build_that_crashes_if(tmp_path / "v3", "changes == 2 and len(everywhere) >= 5")
    # The night could not judge a known bug, so it may not pass.
    (known,) = night(later, "v3", statuses=(3,))["known"]
    done = winnow(*check)
    assert known["finding"] != "gone" and done.returncode != 0, (
        f"the code is unchanged, but the night finds the bug {known['finding']} "
        f"({known['reason']}), and `fixed` exits with {done.returncode}"
    )


def test_a_fixed_bug_is_back_in_a_build_that_fails_only_its_original(
    farm: LocalFarm, tmp_path: Path
) -> None:
    """Half of the fix has been taken out again."""
    old = build_that_crashes_if(tmp_path / "v1", "changes == 2")
    new = build_that_crashes_if(tmp_path / "v3", "changes == 2 and len(everywhere) >= 5")
    cut, settle = {"do": "link-down", "a": 1, "b": 2}, {"do": "settle"}
    inputs = [cut | {"a": 3, "b": 4}, settle, cut, settle, cut | {"do": "link-up"}]
    bug = bug_found_in(old, "v1", inputs)
    check = FixCheck("fixed", "v2", "it passed", "22" * 32)
    assert connection.connect().note_check(bug, check).state == "fixed"
    (row,) = as_json("regress", new, "--here", "--confidence", "0.75", status=1)["bugs"]
    (known,) = night(new, "v3")["known"]
    assert (row["verdict"], known["finding"]) == ("back", "back")
    assert "original" in known["reason"]


def test_a_bug_that_came_back_by_the_same_shape_is_checked_by_the_result_of_its_return(
    farm: LocalFarm, tmp_path: Path
) -> None:
    """v1 crashes when a port of switch 1 changes, v3 for switch 3, and v5 as v3 does."""

    def crashing_for(switch: int, label: str) -> Path:
        program = scripted.build(tmp_path / label, "crash()") / "toy.py"
        program.write_text(program.read_text().replace("get(1)", f"get({switch})"))
        return program.parent

    bug = bug_found_in(crashing_for(1, "v1"), "v1", [{"do": "link-down", "a": 1, "b": 2}])
    connection.connect().note_check(bug, FixCheck("fixed", "v2", "it passed", "22" * 32))
    back = crashing_for(3, "v3")
    assert bug_found_in(back, "v3", [{"do": "link-down", "a": 3, "b": 4}]) == bug
    quickly = ("--confidence", "0.75")
    assert "failure in v3" in as_json("fixed", bug, "--target", back, *quickly, status=1)["reason"]
    connection.connect().note_check(bug, FixCheck("fixed", "v4", "it passed", "44" * 32))
    again = crashing_for(3, "v5")
    assert as_json("regress", again, "--here", *quickly, status=1)["back"] == 1
    assert [each["finding"] for each in night(again, "v5")["known"]] == ["back"]


def test_a_bug_that_was_merged_into_one_of_the_same_shape_and_build_is_still_replayed(
    farm: LocalFarm, tmp_path: Path
) -> None:
    """v1 has one error for switch 1 and another for switch 3. v3 has only one of them again."""

    def raising(label: str, errors: dict[int, str]) -> Path:
        react = f"""
            import traceback
            for number, error in {errors}.items():
                if switches.get(number) is switch:
                    print("Traceback (most recent call last):", file=sys.stderr)
                    traceback.print_stack(limit=1)
                    print(f"{{error}}: it fails", file=sys.stderr, flush=True)
                    os._exit(1)
        """
        program = scripted.build(tmp_path / label, react) / "toy.py"
        program.write_text(program.read_text().replace(" and switches.get(1) is switch", ""))
        return program.parent

    errors, client = {1: "KeyError", 3: "IndexError"}, connection.connect()
    old, bugs = raising("v1", errors), {}
    for switch in errors:
        cut = {"do": "link-down", "a": switch, "b": switch + 1}
        assert api.record(old, "ring:4", [cut], tmp_path / "trace").summary.violation
        job = as_json("status", as_json("submit", tmp_path / "trace")["job"], "--wait")["job"]
        bugs[switch] = client.bug(job).bug
        client.note_check(bugs[switch].bug, FixCheck("fixed", "v2", "it passed", "22" * 32))
    assert bugs[1].bug != bugs[3].bug
    merged = client.merge(bugs[1].bug, bugs[3].bug)
    back = raising("v3", {it: errors[it] for it in errors if bugs[it].job != merged.job})
    assert as_json("regress", back, "--here", "--confidence", "0.75", status=1)["back"] == 1


def test_regress_still_guards_a_result_that_was_split_off_a_fixed_bug(
    farm: LocalFarm, tmp_path: Path
) -> None:
    """v1 crashes at a change on switch 1, or at the second on switch 3. v3 has only the latter."""

    def crashing(label: str, condition: str) -> Path:
        program = scripted.build(tmp_path / label, f"if {condition}: crash()") / "toy.py"
        either = "switch in (switches.get(1), switches.get(3))"
        program.write_text(program.read_text().replace("switches.get(1) is switch", either))
        return program.parent

    cut, at_the_second = {"do": "link-down", "a": 3, "b": 4}, "len(changed_at) == 2"
    old, client = crashing("v1", f"switch is switches[1] or {at_the_second}"), connection.connect()
    bug = bug_found_in(old, "v1", [scripted.DOWN])
    trace = scripted.record(old, cut, {"do": "settle"}, cut | {"do": "link-up"})
    job = as_json("status", as_json("submit", trace)["job"], "--wait")["job"]
    client.merge(client.bug(job).bug.bug, bug)
    assert client.note_check(bug, FixCheck("fixed", "v2", "it passed", "22" * 32)).shapes == 2
    made = as_json("split", bug, job)
    back = crashing("v3", at_the_second)
    rows = as_json("regress", back, "--here", "--seconds", "0", status=1)["bugs"]
    assert [row["bug"] for row in rows if row["verdict"] == "back"] == [made["bug"]]


def bundled_build(folder: Path, mode: str) -> Path:
    target = toy_build(folder, mode) / "target.toml"
    (folder / "dist").mkdir()
    (folder / "toy.py").rename(folder / "dist" / "toy.py")
    (folder / "dist" / "VERSION").write_text(folder.name)
    text = target.read_text().replace('files = ["toy.py"]', 'bundle = "dist"')
    target.write_text(text.replace("{here}", "{bundle}"))
    return folder


def test_regress_with_a_token_that_may_only_read_passes_a_sound_bundled_build(
    farm: LocalFarm, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """As in the CI of a pull request, on a machine that has never had the old build."""
    old, new = bundled_build(tmp_path / "v1", "crash"), bundled_build(tmp_path / "v2", "")
    bug = bug_found_in(old, "v1")
    assert as_json("fixed", bug, "--target", new, "--on-farm")["verdict"] == "fixed"
    monkeypatch.setenv("WINNOW_INSTALLS", str(tmp_path / "installs-of-another-machine"))
    monkeypatch.setenv("WINNOW_TOKEN", farm.config().token("read"))
    done = winnow("regress", new)
    assert done.returncode == 0, (
        f"it exits with {done.returncode}: {done.stdout}{done.stderr[-400:]}"
    )


def test_a_bundled_trace_is_replayed_by_its_id_on_a_machine_that_never_had_its_build(
    farm: LocalFarm, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    trace = crash_trace(bundled_build(tmp_path / "v1", "crash"), tmp_path / "failure.trace")
    saved = as_json("submit", trace, "--no-minimize")["trace"]
    installs = tmp_path / "installs-of-another-machine"
    monkeypatch.setenv("WINNOW_INSTALLS", str(installs))
    monkeypatch.chdir(tmp_path)
    assert winnow("show", saved).returncode == 0 and not list(installs.glob("bundles/*.zst"))
    assert as_json("replay", saved, status=1)["reproduced"] == 1


def test_a_trace_that_is_shown_by_its_id_replaces_no_file_of_that_name(
    farm: LocalFarm, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    trace = crash_trace(bundled_build(tmp_path / "v1", "crash"), tmp_path / "failure.trace")
    saved = as_json("submit", trace, "--no-minimize")["trace"]
    monkeypatch.chdir(tmp_path)
    Path(f"{saved}.trace").write_text("the user's own")
    for _ in range(2):
        assert f"as {saved}-2.trace" in winnow("show", saved).stderr
    assert Path(f"{saved}.trace").read_text() == "the user's own"


def test_one_fixed_bug_whose_trace_is_past_the_retention_does_not_stop_regress(
    farm: LocalFarm, tmp_path: Path
) -> None:
    """A failure that was split off before it had a result has only its original."""
    old, new = toy_build(tmp_path / "v1", "crash"), toy_build(tmp_path / "v2")
    job = as_json("submit", crash_trace(old, tmp_path / "failure.trace"))["job"]
    assert as_json("cancel", job)["result"] is None
    (group,) = as_json("bugs")["bugs"]
    as_json("split", group["bug"], job)
    (bug,) = as_json("bugs")["bugs"]
    assert as_json("fixed", bug["bug"], "--target", new, "--on-farm")["verdict"] == "fixed"
    asyncio.run(sweep(farm, spares_originals=False))
    (own,) = as_json("regress", new, status=4)["bugs"]
    assert (own["bug"], own["verdict"]) == (bug["bug"], "inconclusive")
    done = winnow("regress", KESTREL)
    assert done.returncode == 0, (
        f"the check of another controller exits with {done.returncode}: {done.stderr}"
    )


def test_a_bug_that_a_fix_has_set_apart_by_its_result_alone_is_checked_by_that(
    farm: LocalFarm, tmp_path: Path
) -> None:
    """While it was only one more failure of another bug, the retention deleted its original."""
    old, client = toy_build(tmp_path / "v1", "crash"), connection.connect()
    bug = bug_found_in(old, "v1")
    assert bug_found_in(old, "v1") == bug
    assert asyncio.run(sweep(farm, spares_originals=True)) == 1
    listed = client.bug(bug)
    (other,) = (each.job for each in listed.failures if each.job != listed.bug.job)
    made, warnings = client.split(bug, [other], "key", is_news=True), list[str]()
    traces = traces_of_bug(client, made, with_original=True, other_shapes=0, warn=warnings.append)
    assert [each.name for each in traces] == ["minimal trace"]
    assert "original was deleted" in warnings[0]


def compiled_build(folder: Path, mode: str, name: str) -> Path:
    """A build with a binary file that differs from that of every other."""
    target = toy_build(folder, mode) / "target.toml"
    (folder / "program").write_bytes(b"\0" + folder.name.encode())
    text = re.sub(r"^name = .*\n", "", target.read_text(), count=1, flags=re.MULTILINE)
    target.write_text(f'name = "{name}"\n' + text.replace('["toy.py"]', '["toy.py", "program"]'))
    return folder


@pytest.fixture
def renamed(farm: LocalFarm, tmp_path: Path) -> Path:
    """A build of a compiled controller, which has a fixed bug again, under a new name."""
    bug = bug_found_in(compiled_build(tmp_path / "v1", "crash", "ctl"), "v1")
    mended = compiled_build(tmp_path / "v2", "", "ctl")
    assert as_json("fixed", bug, "--target", mended, "--on-farm")["verdict"] == "fixed"
    return compiled_build(tmp_path / "v3", "crash", "acme")


def test_regress_does_not_pass_a_renamed_controller_with_no_bug_replayed(renamed: Path) -> None:
    (bug,) = as_json("regress", renamed, status=1)["bugs"]
    assert bug["verdict"] == "back"


def of_project(project: str, build: Path) -> Path:
    target = build / "target.toml"
    target.write_text(f'project = "{project}"\n{target.read_text()}')
    return build


def test_a_declared_project_keeps_its_bugs_whatever_it_is_called(
    renamed: Path, tmp_path: Path
) -> None:
    mistyped = winnow(
        "regress", of_project("clt", compiled_build(tmp_path / "v4", "crash", "acme"))
    )
    assert (mistyped.returncode, 'no project "clt"' in mistyped.stderr) == (2, True)
    assert winnow("regress", of_project("ctl", renamed)).returncode == 1
    assert [bug["state"] for bug in night(renamed, "v3", statuses=(1,))["bugs"]] == ["came-back"]
    assert night(tmp_path / "v4", "v1", statuses=(0,))["known"] == []
    assert as_json("regress", tmp_path / "v4")["bugs"] == []


def test_a_night_under_a_new_name_replays_the_fixed_bugs(renamed: Path, tmp_path: Path) -> None:
    report = night(compiled_build(tmp_path / "v4", "crash", "ctl-1.10"), "v4")
    assert [each["finding"] for each in report["known"]] == ["back"]
    assert [bug["state"] for bug in report["bugs"]] == ["fixed"]
    other = winnow("night", KESTREL, *NO_FUZZING, "--json")
    assert (other.returncode, json.loads(other.stdout)["known"]) == (0, [])


def test_regress_finds_a_renamed_controllers_bug_though_the_new_name_has_a_failure(
    renamed: Path, tmp_path: Path
) -> None:
    as_json("cancel", as_json("submit", crash_trace(renamed, tmp_path / "new.trace"))["job"])
    assert winnow("regress", renamed).returncode == 1
    (bug,) = as_json("regress", renamed, "--seconds", "0", status=4)["bugs"]
    assert "no time was left" in bug["reason"]
    second = compiled_build(tmp_path / "second", "", "acme")
    assert as_json("regress", second)["bugs"] == [], "nothing is demanded of a second controller"


def as_compiled(build: Path, name: str) -> Path:
    (build / "program").write_bytes(b"\0" + build.name.encode())
    target = build / "target.toml"
    target.write_text(target.read_text().replace('name = "toy"', f'name = "{name}"'))
    return build


def test_regress_finds_a_renamed_controllers_bug_though_its_check_has_changed(
    farm: LocalFarm, tmp_path: Path
) -> None:
    def compiled(folder: str, name: str, react: str, grace: float = 0.3) -> Path:
        build = scripted.build(tmp_path / folder, react, top='files = ["program"]', grace=grace)
        return as_compiled(build, name)

    resigns = "ask_for_role(switch, SLAVE)"
    bug = bug_found_in(compiled("v1", "ctl", resigns), "v1", [scripted.DOWN])
    connection.connect().note_check(bug, FixCheck("fixed", "v2", "it passed", "22" * 32))
    other_bug = compiled("v3", "acme", "len(changed_at) < 2 or crash()", grace=0.4)
    trace = scripted.record(other_bug, scripted.DOWN, scripted.UP)
    as_json("cancel", as_json("submit", trace)["job"])
    assert winnow("regress", compiled("v4", "acme", resigns, grace=0.4)).returncode == 1


def test_regress_does_not_pass_a_renamed_controller_whose_new_ready_holds_its_bug_back(
    farm: LocalFarm, tmp_path: Path
) -> None:
    def compiled(folder: str, name: str, ready: str = "") -> Path:
        build = scripted.build(
            tmp_path / folder,
            "if 'loaded' not in heard: ask_for_role(switch, SLAVE)",
            f"await asyncio.sleep({5 if ready else 1e6}); heard.add('loaded'); print('loaded')",
            top='files = ["program"]',
        )
        return as_a_process(as_compiled(build, name), ready)

    bug = bug_found_in(compiled("v1", "ctl"), "v1", [scripted.DOWN])
    connection.connect().note_check(bug, FixCheck("fixed", "v2", "it passed", "22" * 32))
    trace = scripted.record(compiled("v3", "acme"), scripted.DOWN)
    as_json("cancel", as_json("submit", trace)["job"])
    waiting = compiled("v4", "acme", 'ready = { log = "loaded" }')
    (row,) = as_json("regress", waiting, status=4)["bugs"]
    assert "shows only with the recorded" in row["reason"]


def drifted(build: Path) -> Path:
    """Gives a build another name, and changes every second line of its source."""
    program, target = build / "toy.py", build / "target.toml"
    lines = program.read_text().splitlines()
    marks = itertools.cycle(["", "  # reviewed"])
    program.write_text("".join(f"{line}{next(marks)}\n" for line in lines))
    target.write_text(target.read_text().replace('name = "toy"', 'name = "acme"'))
    return build


@pytest.mark.parametrize(
    ("command", "condition"),
    [
        ("regress", "changes == 2"),
        ("regress", "changes == 2 and len(everywhere) >= 5"),
        ("night", "changes == 2"),
    ],
    ids=["regress", "regress, by its original", "night"],
)
def test_a_fixed_bug_is_back_in_a_controller_whose_name_and_source_have_changed(
    farm: LocalFarm, tmp_path: Path, command: str, condition: str
) -> None:
    cut, settle = {"do": "link-down", "a": 1, "b": 2}, {"do": "settle"}
    inputs = [cut | {"a": 3, "b": 4}, settle, cut, settle, cut | {"do": "link-up"}]
    bug = bug_found_in(build_that_crashes_if(tmp_path / "v1", "changes == 2"), "v1", inputs)
    connection.connect().note_check(bug, FixCheck("fixed", "v2", "it passed", "22" * 32))
    new = drifted(build_that_crashes_if(tmp_path / "v3", condition))
    options = NO_FUZZING if command == "night" else ("--here", "--confidence", "0.75")
    assert winnow(command, new, *options).returncode == 1


def test_a_night_under_a_new_name_replays_the_open_bugs_but_not_another_programs(
    farm: LocalFarm, tmp_path: Path
) -> None:
    bug = bug_found_in(compiled_build(tmp_path / "v1", "crash", "ctl-edge"), "v1")
    report = night(compiled_build(tmp_path / "v2", "crash", "ctl-edge-2"), "v2", statuses=(1,))
    assert [(it["bug"]["bug"], it["finding"]) for it in report["known"]] == [(bug, "still-there")]
    assert as_json("bugs", bug)["bug"]["check"] is None
    other = of_project("ctl-core", compiled_build(tmp_path / "core", "crash", "ctl-core"))
    (other / "toy.py").rename(other / "core.py")
    target = other / "target.toml"
    target.write_text(target.read_text().replace("toy.py", "core.py"))
    assert night(other, "v1", statuses=(0,))["known"] == []


def test_a_night_replays_a_former_names_bugs_though_the_new_name_has_its_own(
    farm: LocalFarm, tmp_path: Path
) -> None:
    bug = bug_found_in(compiled_build(tmp_path / "v1", "crash", "ctl"), "v1")
    renamed = compiled_build(tmp_path / "v2", "crash", "ctl-2")
    job = as_json("submit", crash_trace(renamed, tmp_path / "new.trace"))["job"]
    assert as_json("status", job, "--wait")["state"] == "done"
    as_json("mute", as_json("bugs", job)["bug"]["bug"], "--reason", "it is harmless")
    report = night(renamed, "v2", statuses=(1,))
    assert (bug, "still-there") in [(it["bug"]["bug"], it["finding"]) for it in report["known"]]


def test_a_night_of_a_variant_with_more_replicas_passes_though_another_has_a_fixed_bug(
    farm: LocalFarm, tmp_path: Path
) -> None:
    bug = bug_found_in(compiled_build(tmp_path / "v1", "crash", "ctl"), "v1")
    mended = compiled_build(tmp_path / "v2", "", "ctl")
    checked = as_json("fixed", bug, "--target", mended, "--confidence", "0.75")
    assert checked["verdict"] == "fixed"
    target = compiled_build(tmp_path / "ha", "", "ctl-ha") / "target.toml"
    others = re.sub(r"^replicas = .*\n", "", target.read_text(), flags=re.MULTILINE)
    target.write_text(f"replicas = 2\n{others}")
    done = winnow("night", target, *NO_FUZZING, "--json")
    assert (done.returncode, json.loads(done.stdout)["complaints"]) == (0, [])
