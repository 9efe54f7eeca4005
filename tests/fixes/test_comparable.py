"""Which targets may be compared with a trace's, and what is taken from which."""

from contextlib import ExitStack
from pathlib import Path

import pytest
from msgspec.structs import replace

from winnow.fixes.comparable import comparable_build, may_be_renamed
from winnow.testbed.processes.workspace import Workspace
from winnow.trace.errors import BadInputError
from winnow.trace.targets.declarations import DeclaredInput, DeclaredInvariant
from winnow.trace.targets.target import Bundle, Check, Fingerprints, Switches, Target, TargetFile
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

TARGETS = Path(__file__).parents[2] / "targets"
KESTREL, HERON = load_target(TARGETS / "kestrel"), load_target(TARGETS / "heron/heron.toml")


def test_a_longer_grace_and_larger_tables_fix_nothing() -> None:
    lax = replace(KESTREL, check=Check((), grace_s=600, startup_s=77), switches=Switches(9, 9**9))
    build = comparable_build(KESTREL, lax)
    assert build.check == replace(KESTREL.check, startup_s=77)
    assert build.switches == KESTREL.switches


def test_nor_do_a_shorter_warm_up_or_a_blinded_replay() -> None:
    recorded = replace(KESTREL, check=replace(KESTREL.check, warmup_s=2))
    lax = replace(KESTREL, states=(), fingerprints=Fingerprints(periodic=("FLOW_MOD",)))
    assert comparable_build(recorded, lax) == recorded


def test_the_users_invariant_is_judged_as_it_was_written_then() -> None:
    def with_rule(body: str) -> Target:
        rules = TargetFile("rules.py", f"def whole(network): return {body}".encode())
        return replace(KESTREL, check=Check(("rules.py:whole",)), files=(*KESTREL.files, rules))

    for lax in (with_rule("None"), KESTREL):
        build = comparable_build(with_rule("'broken'"), lax)
        with ExitStack() as resources:
            workspace = Workspace(build, load_topology("ring:3"), resources)
            assert workspace.custom_invariants()["rules.py:whole"](None) == "broken"


def _verdicts_of(target: Target) -> list[str | None]:
    with ExitStack() as resources:
        workspace = Workspace(target, load_topology("ring:3"), resources)
        return [judge(None) for judge in workspace.custom_invariants().values()]


def _with_a_helper(word: str, *functions: str) -> Target:
    rules = "import os, sys\nsys.path.insert(0, os.path.dirname(__file__))\n" + "".join(
        f"def {name}(network):\n    import helper_of_rules\n    return helper_of_rules.WORD\n"
        for name in functions
    )
    files = {"rules.py": rules, "helper_of_rules.py": f"WORD = {word!r}"}
    return replace(
        KESTREL,
        check=Check(tuple(f"rules.py:{name}" for name in functions)),
        files=(*KESTREL.files, *(TargetFile(path, text.encode()) for path, text in files.items())),
    )


def test_an_invariant_that_a_fix_adds_to_the_same_file_comes_from_the_new_build() -> None:
    old, new = _with_a_helper("old", "whole"), _with_a_helper("new", "whole", "tidy")
    assert _verdicts_of(comparable_build(old, new)) == ["old", "new"]


def test_no_target_is_judged_with_the_helper_module_of_an_earlier_run() -> None:
    for word in ("strict", "lax"):
        assert _verdicts_of(_with_a_helper(word, "whole")) == [word]


def test_a_new_version_or_a_new_name_is_the_same_controller() -> None:
    comparable_build(*(load_target(TARGETS / f"faucet/{at}.toml") for at in ("1.9.51", "target")))
    comparable_build(KESTREL, replace(KESTREL, name="mended"))


def test_a_picture_among_its_files_does_not_make_a_renamed_controller_another() -> None:
    logo = TargetFile("logo.png", b"\x89PNG\0")
    old = replace(KESTREL, files=(*KESTREL.files, logo))
    comparable_build(old, replace(old, name="acme", files=(*old.files, TargetFile("new", b""))))
    with pytest.raises(BadInputError, match="is not a build of"):
        comparable_build(old, replace(old, name="acme", files=(*HERON.files, logo)))


def test_a_start_script_does_not_show_that_two_bundles_are_different_controllers() -> None:
    bundle = Bundle("0" * 64, 1, 1)
    assert may_be_renamed(replace(KESTREL, bundle=bundle), replace(HERON, bundle=bundle))
    assert not may_be_renamed(replace(KESTREL, bundle=bundle), HERON)


def _drifted(name: str, kept: int, program: str = "ctl.py") -> Target:
    """A controller of a hundred lines, of which so many are as they were at first."""
    lines = (f"the line number {at} of {name * (at >= kept)} its source" for at in range(100))
    source = TargetFile(program, "\n".join(lines).encode())
    return Target(name, (f"{{here}}/{program}", "{openflow_port}"), files=(source,))


def test_a_controller_whose_source_has_drifted_may_be_in_a_folder_of_another_name() -> None:
    old = _drifted("ctl", 100)
    for unsure in (_drifted("workspace", 60), _drifted("falcon", 30, "falcon.py")):
        assert may_be_renamed(old, unsure)
        with pytest.raises(BadInputError, match='give it `name = "ctl"`'):
            comparable_build(old, unsure)
    assert not may_be_renamed(old, _drifted("falcon", 10))


def test_another_controller_is_refused_even_under_the_same_name() -> None:
    for other in (HERON, replace(KESTREL, files=HERON.files), Target("other", ("/bin/other",), 3)):
        with pytest.raises(BadInputError, match="is not a build of"):
            comparable_build(KESTREL, other)


def test_declared_inputs_and_invariants_are_those_of_the_recording() -> None:
    reload = DeclaredInput("reload", ("kill", "-HUP", "{pid}"))
    tidy = DeclaredInvariant("tidy", command=("{here}/controller.py", "--audit"))
    one_leader = DeclaredInvariant("one-leader", state="leader")
    recorded = replace(KESTREL, inputs=(reload,), check=Check(declared=(tidy, one_leader)))
    gutted = replace(
        KESTREL,
        inputs=(replace(reload, command=("true",)),),
        check=Check(declared=(replace(tidy, command=("true",)),)),
    )
    build = comparable_build(recorded, gutted)
    assert build.inputs == (reload,)
    assert build.check.declared == (tidy, one_leader)
    assert build.author_of("tidy") is recorded
    with pytest.raises(BadInputError, match='the input "reload"'):
        comparable_build(recorded, KESTREL)
    with pytest.raises(BadInputError, match='its state "leader"'):
        comparable_build(recorded, replace(gutted, states=()))
