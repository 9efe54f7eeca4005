"""Which targets may be compared with a trace's, and what is taken from which."""

from contextlib import ExitStack
from pathlib import Path

import pytest
from msgspec.structs import replace

from winnow.fixes.comparable import comparable_build
from winnow.fixes.judging import under_each_judge
from winnow.testbed.judge.judge import Judge
from winnow.testbed.processes.workspace import Workspace
from winnow.trace.errors import BadInputError
from winnow.trace.targets.declarations import DeclaredInput, DeclaredInvariant
from winnow.trace.targets.old_judges import with_one_judge
from winnow.trace.targets.projects import is_one_project
from winnow.trace.targets.target import Check, Fingerprints, Switches, Target, TargetFile
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

TARGETS = Path(__file__).parents[2] / "targets"
KESTREL, HERON = load_target(TARGETS / "kestrel"), load_target(TARGETS / "heron/heron.toml")


def test_a_longer_grace_and_larger_tables_fix_nothing() -> None:
    lax = replace(KESTREL, check=Check((), grace_s=600, startup_s=77), switches=Switches(9, 9**9))
    build = comparable_build(KESTREL, lax)
    assert build.check == replace(KESTREL.check, startup_s=77)
    assert build.switches == KESTREL.switches


def test_a_shorter_warm_up_and_a_blinded_replay_fix_nothing() -> None:
    recorded = replace(KESTREL, check=replace(KESTREL.check, warmup_s=2))
    lax = replace(KESTREL, states=(), fingerprints=Fingerprints(periodic=("FLOW_MOD",)))
    assert comparable_build(recorded, lax) == recorded


def test_the_users_invariant_is_judged_as_it_was_written_then() -> None:
    def with_rule(body: str) -> Target:
        rules = TargetFile("rules.py", f"def whole(network): return {body}".encode())
        return replace(KESTREL, check=Check(("rules.py:whole",)), files=(*KESTREL.files, rules))

    for lax in (with_rule("None"), KESTREL):
        assert _verdicts_of(comparable_build(with_rule("'broken'"), lax)) == ["broken"]


def _verdicts_of(target: Target) -> list[str | None]:
    with ExitStack() as resources:
        judge = Judge(target, Workspace(target, load_topology("ring:3"), resources))
        judge.set_up([], {}, lambda *_: None, lambda *_: None)
        return [function(None) for function in judge.functions().values()]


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
    judged = (comparable_build(old, each) for each in under_each_judge(old, new))
    assert [*map(_verdicts_of, judged)] == [["old"], ["new", "new"]]


def test_no_target_is_judged_with_the_helper_module_of_an_earlier_run() -> None:
    for word in ("strict", "lax"):
        assert _verdicts_of(_with_a_helper(word, "whole")) == [word]


def test_a_new_version_or_a_new_name_is_the_same_controller() -> None:
    comparable_build(*(load_target(TARGETS / f"faucet/{at}.toml") for at in ("1.9.51", "target")))
    comparable_build(KESTREL, replace(KESTREL, name="mended"))


@pytest.mark.parametrize(
    ("old", "new", "is_one"),
    [
        (("kestrel", "birds"), ("falcon", "birds"), True),
        (("kestrel", "birds"), ("kestrel", "birds-2"), False),
        (("kestrel", ""), ("falcon", "kestrel"), True),
        (("kestrel", ""), ("kestrel", "birds"), True),
        (("faucet-1.9", ""), ("valve", "faucet"), True),
        (("ovn-controller", ""), ("ovn-northd", "ovn-northd"), False),
        (("faucet-1.9", ""), ("faucet-1.10", ""), True),
        (("kestrel", ""), ("heron", ""), False),
    ],
)
def test_a_project_is_what_is_declared_and_takes_in_the_names_that_it_had(
    old: tuple[str, str], new: tuple[str, str], is_one: bool
) -> None:
    one, other = (Target(name, project=project) for name, project in (old, new))
    assert is_one_project(one, other) == is_one_project(other, one) == is_one


def test_another_controller_is_refused_until_it_declares_the_traces_project() -> None:
    stranger = Target("other", ("/bin/other",), 3, peers=KESTREL.peers)
    for other in (HERON, stranger, replace(KESTREL, name="falcon", project="falcon")):
        with pytest.raises(BadInputError, match='give it `project = "kestrel"`'):
            comparable_build(KESTREL, other)
    assert comparable_build(KESTREL, replace(stranger, project="kestrel")).check == KESTREL.check


@pytest.mark.parametrize("line", ['project = "acme "', 'judge.files = ["gone"]', "judge.file = []"])
def test_a_slip_in_the_project_or_the_judge_is_refused_with_its_line(
    tmp_path: Path, line: str
) -> None:
    (tmp_path / "target.toml").write_text(f'command = ["acme"]\n{line}\n')
    with pytest.raises(BadInputError, match=r"target\.toml:2: "):
        load_target(tmp_path)


def test_a_build_whose_judge_has_not_changed_is_run_once_for_each_replay() -> None:
    assert under_each_judge(load_target(TARGETS / "kestrel/buggy.toml"), KESTREL) == [KESTREL]
    old = replace(_with_a_helper("old", "whole"), judge_files=("rules.py", "helper_of_rules.py"))
    new = replace(old, files=(*old.files, TargetFile("fix.py", b"")))
    assert under_each_judge(old, new) == [new]


def test_a_replay_that_an_earlier_release_saved_keeps_its_recorded_function() -> None:
    old, new = (_with_a_helper(word, "whole") for word in ("old", "new"))
    kept = (replace(file, path=f".recorded/{file.path}") for file in old.files)
    assert _verdicts_of(with_one_judge(replace(new, files=(*new.files, *kept)), None)) == ["old"]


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
    with pytest.raises(BadInputError, match='the input "reload"'):
        comparable_build(recorded, KESTREL)
    with pytest.raises(BadInputError, match='its state "leader"'):
        comparable_build(recorded, replace(gutted, states=()))
