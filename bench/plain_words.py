"""Draws docstrings and sentences of the documents at random, for a stranger to judge.

    python -m bench.plain_words --seed 1

Half are docstrings of src/, each with its file and the line that it describes. Half are sentences
of docs/ and the README, each in its own paragraph, under the headings of its page and section.
The reader sees nothing else, and says of each whether it is clear.
"""

import argparse
import ast
import random
import re
from collections.abc import Iterator
from pathlib import Path

TOP = Path(__file__).parents[1]


def docstrings() -> Iterator[str]:
    for path in sorted((TOP / "src").rglob("*.py")):
        source = path.read_text()
        for node in ast.walk(ast.parse(source)):
            kinds = (ast.Module, ast.ClassDef, ast.FunctionDef, ast.AsyncFunctionDef)
            if isinstance(node, kinds) and (text := ast.get_docstring(node)):
                first = getattr(node, "lineno", node.body[0].lineno)
                head = "\n".join(source.split("\n")[first - 1 : node.body[0].lineno - 1])
                yield f"A docstring in {path.relative_to(TOP)}\n{head}\n{text}"


def sentences() -> Iterator[str]:
    for path in [TOP / "README.md", *sorted((TOP / "docs").rglob("*.md"))]:
        text = re.sub(r"(?s)```.*?```|<!--.*?-->", "", path.read_text())
        headings: list[str] = []
        for block in re.sub(r"\[([^]]*)\]\([^)]*\)", r"\1", text).split("\n\n"):
            paragraph = " ".join(block.split())
            if paragraph.startswith("#"):
                headings = [*headings[:1], paragraph.lstrip("# ")]
            elif paragraph and not paragraph.startswith(("|", "!")):
                for sentence in re.split(r"(?<=[.?]) (?=[A-Z`*])", paragraph):
                    marked = paragraph.replace(sentence, f">>>{sentence}<<<", 1)
                    yield f"The marked sentence, under {' / '.join(headings)}\n{marked}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--count", type=int, default=20)
    arguments = parser.parse_args()
    chance, half = random.Random(arguments.seed), arguments.count // 2
    drawn = [*chance.sample([*docstrings()], half), *chance.sample([*sentences()], half)]
    for number, text in enumerate(drawn, 1):
        print(f"--- {number}. {text}\n")


if __name__ == "__main__":
    main()
