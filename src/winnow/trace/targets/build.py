"""Which build of a controller a target is: the hash of its content, and a label for people."""

import hashlib
import subprocess
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import check_target

MAX_LABEL_LENGTH = 200
_GIT_WITHIN_S = 10.0

Label = Annotated[str, Meta(max_length=MAX_LABEL_LENGTH)]
Digest = Annotated[str, Meta(pattern=r"^[0-9a-f]{0,64}\Z")]


class Build(Struct, frozen=True):
    """Two with one digest are the same program. With two labels, it was made at two times."""

    digest: Digest
    label: Label = ""

    def __str__(self) -> str:
        short = self.digest[:8]
        return f"{self.label} ({short})" if self.label and short else self.label or short


def build_of(target: Target) -> Build:
    """The digest covers the whole target, but for its label and the way in which it is fuzzed.

    A field that has its default is left out, so that a new setting in a later version of Winnow
    does not make every build another.
    """
    blank = Target(name="", command=())
    content = {
        name: value
        for name, value in msgspec.structs.asdict(target).items()
        if name != "label" and not name.startswith("fuzz") and value != getattr(blank, name)
    }
    digest = hashlib.sha256(msgspec.msgpack.encode(content, order="sorted")).hexdigest()
    return Build(digest, target.label[:MAX_LABEL_LENGTH])


def decode_build(data: bytes) -> Target:
    """A target as a farm stores it. The bytes may come from anyone."""
    try:
        target = msgspec.msgpack.decode(data, type=Target)
        check_target(target)
    except (msgspec.DecodeError, FlawError, UnicodeError, RecursionError) as error:
        raise BadInputError(f"the build is not valid: {error}") from error
    return target


def labelled(target: Target, path: Path, label: str | None) -> Target:
    """With no label given, it gets the git commit of the folder that it was read from."""
    label = _git_commit_of(path) if label is None else label
    if len(label) > MAX_LABEL_LENGTH or not label.isprintable():
        raise BadInputError(f"a build's label is one line of at most {MAX_LABEL_LENGTH} characters")
    return msgspec.structs.replace(target, label=label)


def _git_commit_of(path: Path) -> str:
    """As in "4f2a91c07b" or "4f2a91c07b-dirty". Empty outside a repository, or with no git."""
    folder = path if path.is_dir() else path.parent
    command = ["git", "-C", str(folder), "--no-optional-locks", "describe", "--always"]
    command += ["--dirty", "--abbrev=10", "--exclude=*"]
    try:
        done = subprocess.run(command, capture_output=True, timeout=_GIT_WITHIN_S, check=True)
    except (OSError, subprocess.SubprocessError):
        return ""
    return done.stdout.decode(errors="replace").strip()
