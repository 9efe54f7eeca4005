"""Makes the pages of some results for a reader who knows neither the controller nor its bugs.

python -m bench.morning.blind results/*.result -o pages --key key.txt

Each result is named after its planted bug. The pages are those of `winnow report`, shuffled and
numbered, with the names of all planted bugs struck out: a traceback or a log line may hold one.
The code on a page is shown as if its bugs were real, with no switch, note or comment.
The reader writes down each bug's mechanism, and only then opens the key.
"""

import argparse
import random
import re
from pathlib import Path

from msgspec.structs import replace

from bench.morning.unmarked import unmarked
from winnow.report.page.explanation import Explanation, explain
from winnow.report.page.render import page_of
from winnow.report.why.sources import SourceFile
from winnow.trace.file import read_trace
from winnow.trace.targets.target import Target

TARGETS = Path(__file__).parents[2] / "targets"


def planted_names() -> re.Pattern[str]:
    """The first column of each README's table of bugs, also as a program would spell them."""
    readmes = "".join(path.read_text() for path in TARGETS.glob("*/README.md"))
    names = re.findall(r"^\| `([a-z]+-[a-z]+)` \|", readmes, re.MULTILINE)
    return re.compile("|".join(name.replace("-", "[-_]") for name in names), re.IGNORECASE)


def unmarked_page(told: Explanation, target: Target) -> str:
    """The page shows as much of each file as it did, and its links have the new line numbers."""
    switched_on = re.split("[ ,=]", " ".join([*target.command, *target.env.values()]))
    sources = {each.path: each.content for each in target.files}
    code, renumbered = [], {}
    for file in told.code:
        lines, numbers = unmarked(
            sources[file.path].decode(), lambda bug: bug in switched_on or "all" in switched_on
        )
        shown = [numbers[at] for at in file.lines if at in numbers]
        excerpt = {at: lines[at - 1] for at in range(min(shown), max(shown) + 1)}
        code.append(SourceFile(file.path, excerpt, {numbers.get(at, 0) for at in file.linked}))
        renumbered[file.path] = numbers

    def link(old: re.Match[str]) -> str:
        number = renumbered[old[1]].get(int(old[2]), 0)
        return f'href="#code-{old[1]}:{number}">{Path(old[1]).name}:{number}<'

    page = page_of(replace(told, code=code), "bug.trace")
    return re.sub(r'href="#code-([^"]+):(\d+)">[^<]*<', link, page)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, nargs="+")
    parser.add_argument("-o", "--out", type=Path, required=True, help="a folder")
    parser.add_argument("--key", type=Path, required=True, help="which page is which result")
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True, exist_ok=True)
    names, key = planted_names(), []
    for number, path in enumerate(random.sample(arguments.results, len(arguments.results)), 1):
        result = read_trace(path)
        told = explain(result)
        page, struck = names.subn("…", unmarked_page(told, result.header.target))
        (arguments.out / f"{number:02}.html").write_text(page)
        sizes = f"{told.inputs} inputs, {len(told.comparisons)} comparisons, {struck} names struck"
        key.append(f"{number:02}  {told.target}  {path.stem}  ({sizes})\n")
    arguments.key.write_text("".join(key))


if __name__ == "__main__":
    main()
