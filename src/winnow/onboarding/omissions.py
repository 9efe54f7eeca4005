"""What a target file may have left out, to be said when its controller does not start."""

import re
from collections.abc import Iterator
from pathlib import Path

from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import texts_with_placeholders


def omissions(target: Target, folder: Path, complaint: str) -> Iterator[str]:
    """`folder` holds the target file, and `complaint` ends with the log of the failed start."""
    texts = "\n".join(
        text for keys, text in texts_with_placeholders(target) if keys[0] != "install"
    )
    if not target.openflow.own_switches and "{openflow_port}" not in texts:
        yield "No command is given {openflow_port}, so the controller cannot know where to listen."
    if target.install and "{installed}" not in texts:
        yield (
            "Nothing uses what `install` has put in {installed}. "
            'For Python, set PYTHONPATH = "{installed}" under [env].'
        )
    packed = {Path(file.path).parts[0] for file in target.files}
    words = set(re.findall(r"[\w-]+(?:\.\w+)*", complaint.strip().rpartition("\n")[2]))
    for path in sorted(folder.iterdir()):
        if path.name not in packed and words & {path.name, path.stem}:
            yield f"{path} is not among `files`, so the controller's copy of the folder lacks it."
