"""Identifies the build of a controller that a target holds, by a hash and a label for people."""

import hashlib
import re
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import check_target
from winnow.trace.targets.upgrades import upgraded_from

MAX_LABEL_LENGTH = 200
_GIT_WITHIN_S = 10.0
# As in "v2" and "faucet-1.9.51". A bare number may be a commit or a pull request.
_VERSION = re.compile(r"(|.*[-_ :/])(?:v|(?=[0-9]+\.))([0-9]+(?:\.[0-9]+)*)")

Label = Annotated[str, Meta(max_length=MAX_LABEL_LENGTH)]
Digest = Annotated[str, Meta(pattern=r"^[0-9a-f]{0,64}\Z")]


class Build(Struct, frozen=True):
    """One version of a controller. Two builds with the same digest are the same program, even if
    their labels differ because it was built twice.
    """

    digest: Digest
    label: Label = ""

    def __str__(self) -> str:
        short = self.digest[:8]
        return f"{self.label} ({short})" if self.label and short else self.label or short

    def has_lower_version_than(self, other: "Build") -> bool:
        """Whether both labels are versions of one series, and this is the earlier."""
        own, others = (_VERSION.fullmatch(each.label) for each in (self, other))
        if not (own and others and own[1] == others[1]):
            return False
        return [*map(int, own[2].split("."))] < [*map(int, others[2].split("."))]


def build_of(target: Target) -> Build:
    """Identifies a target's build, by a hash of all of it except its label, its [fuzz] table and
    the build that it is upgraded from.

    A field that has its default value is left out of the hash. Otherwise a new setting in a later
    version of Winnow would change the identity of every build.
    """
    target = upgraded_from(None, target)
    target, blank = map(_without_exception, (target, Target(name="", command=())))
    content = {
        name: value
        for name, value in msgspec.structs.asdict(target).items()
        if name not in ("label", "unfrozen")
        and not name.startswith("fuzz")
        and value != getattr(blank, name)
    }
    digest = hashlib.sha256(msgspec.msgpack.encode(content, order="sorted")).hexdigest()
    return Build(digest, target.label[:MAX_LABEL_LENGTH])


def _without_exception(target: Target) -> Target:
    """The default invariants of a stored build may lack this one, though its file is the same."""
    names = tuple(name for name in target.check.invariants if name != "exception")
    return replace(target, check=replace(target.check, invariants=names))


def decode_build(data: bytes) -> Target:
    """Decodes a target, which says how to run one build of a controller, from the bytes in which a
    farm stores it. The result is checked, since those bytes may come from anyone.
    """
    try:
        target = msgspec.msgpack.decode(data, type=Target)
        check_target(target)
    except (msgspec.DecodeError, FlawError, UnicodeError, RecursionError) as error:
        raise BadInputError(f"the build is not valid: {error}") from error
    return target


def labelled(target: Target, path: Path, label: str | None) -> Target:
    """Returns the target with a label, by which people can tell its build from others.

    If `label` is None, the git commit of the target's folder is used.
    """
    label = git_commit_of(path) if label is None else label
    if len(label) > MAX_LABEL_LENGTH or not label.isprintable():
        raise BadInputError(f"a build's label is one line of at most {MAX_LABEL_LENGTH} characters")
    return replace(target, label=label)


def git_commit_of(path: Path) -> str:
    """The commit that is checked out, as in "4f2a91c07b" or "4f2a91c07b-dirty". It is empty if the
    path is in no git repository, or git is not installed.
    """
    return _ask_git(path, "describe", "--always", "--dirty", "--abbrev=10", "--exclude=*")


def lacks_commits(path: Path, commits: Iterable[str]) -> bool:
    """Whether git shows that what is checked out descends from none of these commits.

    It cannot show that for a commit that it does not have, or whose history is cut off.
    """
    forks = {each: _ask_git(path, "merge-base", "HEAD", each) for each in commits}
    return bool(forks) and all(fork and not fork.startswith(it) for it, fork in forks.items())


def has_commit(path: Path, commit: str) -> bool:
    """Whether git shows that what is checked out is this commit, or descends from it."""
    return _ask_git(path, "merge-base", "HEAD", commit).startswith(commit)


def _ask_git(path: Path, *words: str) -> str:
    folder = path if path.is_dir() else path.parent
    command = ["git", "-C", str(folder), "--no-optional-locks", *words]
    try:
        done = subprocess.run(command, capture_output=True, timeout=_GIT_WITHIN_S, check=True)
    except (OSError, subprocess.SubprocessError):
        return ""
    return done.stdout.decode(errors="replace").strip()
