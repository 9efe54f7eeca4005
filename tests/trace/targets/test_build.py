import subprocess
from pathlib import Path

from msgspec.structs import replace

from winnow.trace.targets.build import build_of, labelled
from winnow.trace.targets.target import Check, Target, TargetFile

TARGET = Target("sample", ("run",), env={"A": "1", "B": "2"}, files=(TargetFile("run", b"1"),))


def test_the_digest_follows_the_content_and_not_the_label_or_the_fuzzers_weights() -> None:
    same = (
        replace(TARGET, label="v2"),
        replace(TARGET, fuzz_weights={"drop": 0.0}),
        replace(TARGET, env={"B": "2", "A": "1"}),
    )
    others = (
        replace(TARGET, files=(TargetFile("run", b"2"),)),
        replace(TARGET, env={"A": "1"}),
        replace(TARGET, check=Check(grace_s=3.0)),
    )
    assert len({build_of(each).digest for each in (TARGET, *same)}) == 1
    assert len({build_of(each).digest for each in (TARGET, *others)}) == 4


def test_the_label_is_the_commit_of_the_targets_folder_unless_one_is_given(tmp_path: Path) -> None:
    def git(*words: str) -> str:
        who = ["-c", "user.name=test", "-c", "user.email=test@example.org"]
        return subprocess.check_output(["git", "-C", tmp_path, *who, *words], text=True)

    path = tmp_path / "target.toml"
    path.write_text("1")
    assert labelled(TARGET, path, None).label == ""
    git("init", "--quiet")
    git("add", ".")
    git("commit", "--quiet", "--message", "first")
    commit = git("rev-parse", "HEAD")[:10]
    assert [labelled(TARGET, path, each).label for each in (None, "v1")] == [commit, "v1"]
    path.write_text("2")
    assert labelled(TARGET, tmp_path, None).label == f"{commit}-dirty"
