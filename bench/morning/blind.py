"""Makes the pages of some results for a reader who knows neither the controller nor its bugs.

python -m bench.morning.blind results/*.result -o pages --key key.txt

Each result is named after its planted bug. The pages are those of `winnow report`, shuffled and
numbered, with the names of all planted bugs struck out: a traceback or a log line may hold one.
The reader writes down each bug's mechanism, and only then opens the key.
"""

import argparse
import random
import re
from pathlib import Path

from winnow.report.page.explanation import explain
from winnow.report.page.render import page_of
from winnow.trace.file import read_trace

TARGETS = Path(__file__).parents[2] / "targets"


def planted_names() -> re.Pattern[str]:
    """The first column of each README's table of bugs, also as a program would spell them."""
    readmes = "".join(path.read_text() for path in TARGETS.glob("*/README.md"))
    names = re.findall(r"^\| `([a-z]+-[a-z]+)` \|", readmes, re.MULTILINE)
    return re.compile("|".join(name.replace("-", "[-_]") for name in names), re.IGNORECASE)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, nargs="+")
    parser.add_argument("-o", "--out", type=Path, required=True, help="a folder")
    parser.add_argument("--key", type=Path, required=True, help="which page is which result")
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True, exist_ok=True)
    names, key = planted_names(), []
    for number, path in enumerate(random.sample(arguments.results, len(arguments.results)), 1):
        told = explain(read_trace(path))
        page, struck = names.subn("…", page_of(told, "bug.trace"))
        (arguments.out / f"{number:02}.html").write_text(page)
        sizes = f"{told.inputs} inputs, {len(told.comparisons)} comparisons, {struck} names struck"
        key.append(f"{number:02}  {told.target}  {path.stem}  ({sizes})\n")
    arguments.key.write_text("".join(key))


if __name__ == "__main__":
    main()
