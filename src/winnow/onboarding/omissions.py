"""Guesses what a target file has left out, as hints for when its controller does not start."""

import re
from collections.abc import Iterator
from pathlib import Path

from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import texts_with_placeholders


def omissions(target: Target, path: Path, complaint: str) -> Iterator[str]:
    """Yields hints for a target that failed to start. `path` is its file or its folder, and
    `complaint` is the error, which ends with the controller's log.
    """
    texts = "\n".join(text for at, text in texts_with_placeholders(target) if at[0] != "install")
    if target.controls_switches and (way := f"{{{target.way_to_switches}}}") not in texts:
        verb = "call" if target.grpc else "listen"
        yield f"No command is given {way}, so the controller cannot know where to {verb}."
    if target.install and "{installed}" not in texts:
        yield (
            "Nothing uses what `install` has put in {installed}. "
            'For Python, set PYTHONPATH = "{installed}" under [env].'
        )
    packed = {Path(each.path).parts[0] for each in target.files}
    words = set(re.findall(r"[\w-]+(?:\.\w+)*", complaint.strip().rpartition("\n")[2]))
    for file in sorted((path if path.is_dir() else path.parent).iterdir()):
        if file.name not in packed and words & {file.name, file.stem}:
            yield f"{file} is not among `files`, so the controller's copy of the folder lacks it."
