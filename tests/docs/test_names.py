"""A reader who searches for a name finds one thing."""

import ast
import re
from collections import defaultdict

from tests.docs.guides import PAGES, ROOT

SOURCE = ROOT / "src" / "winnow"


def test_no_two_classes_have_one_name() -> None:
    homes = defaultdict(list)
    for path in SOURCE.rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.ClassDef):
                homes[node.name].append(str(path.relative_to(SOURCE)))
    assert {name: paths for name, paths in homes.items() if len(paths) > 1} == {}


def test_every_source_file_that_a_page_names_exists() -> None:
    folders = ("src", "tests", "bench", "chaos", "targets")
    paths = [str(path) for folder in folders for path in (ROOT / folder).rglob("*.py")]
    missing = [
        f"{page.name}: {name}"
        for page in PAGES
        for name in re.findall(r"`(\w+(?:/\w+)+\.py)`", page.read_text())
        if not any(path.endswith(f"/{name}") for path in paths)
    ]
    assert missing == []
