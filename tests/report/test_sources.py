"""A line of a controller's log leads to the statement that printed it, in any language."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.browsing import browsing
from tests.report.examples import HOSTILE
from tests.report.test_why import BLANK, DOWN, run_of
from winnow.report.page.explanation import explain
from winnow.report.page.render import page_of
from winnow.report.why.sources import Sources
from winnow.trace.targets.target import TargetFile

FILES = {
    "app/links.py": [
        '"""Says when a link is now up."""',
        """log(f"link {name} is now {state or 'up'}")""",
        'log(f"link {name} is now damped")',
        "logger.warning(",
        '    "switch %016x has left", number',
        ")",
        'print("starting the election")',
        'print("starting the election")',
        'reason = "out of memory"',
    ],
    "src/Session.java": ['LOG.info("session " + id + " expired after " + ms + " ms");'],
    "main.go": ['log.Printf("lost the lease of %s\\n", key)'],
}
TARGET = replace(
    BLANK.header.target,
    files=tuple(TargetFile(path, "\n".join(lines).encode()) for path, lines in FILES.items()),
)


@pytest.mark.parametrize(
    ("line", "place"),
    [
        ("12:00:01 link 2-16 is now down", "app/links.py:2"),
        ("link 2-16 is now damped", "app/links.py:3"),
        ("WARNING app: switch 000000000000000a has left", "app/links.py:5"),
        ("INFO session 0x1f expired after 4000 ms", "src/Session.java:1"),
        ("2027/01/05 lost the lease of a/b", "main.go:1"),
        ("I0105 main.go:1] anything at all", "main.go:1"),
        ("uplink 3 is now down", ""),
        ("starting the election", ""),
        ("a library says: out of memory", ""),
        ("main.go:99] of another build", ""),
    ],
)
def test_a_log_line_leads_to_its_statement_or_nowhere(line: str, place: str) -> None:
    assert Sources(TARGET).place_of(line) == place


def test_a_stack_leads_only_to_the_controllers_own_frames() -> None:
    stack = 'File "/usr/lib/links.py", line 1\nFile "app/links.py", line 4\n at X(Session.java:1)'
    assert Sources(TARGET).places_named_in(stack) == ["app/links.py:4", "src/Session.java:1"]


def test_only_the_files_that_are_linked_to_are_shown_and_a_huge_one_in_part() -> None:
    lines = (f'log("message number {at} was sent")  # {"x" * 150}' for at in range(20_000))
    huge = TargetFile("huge.py", "\n".join(lines).encode())
    sources = Sources(replace(TARGET, files=(*TARGET.files, huge)))
    for at in range(0, 20_000, 500):
        sources.place_of(f"message number {at} was sent")
    (file,) = sources.linked_files()
    assert (len(file.linked), len(file.lines) < 1000, file.linked <= {*file.lines}) == (40, 1, 1)


def test_in_a_browser_the_link_shows_the_statement(tmp_path: Path) -> None:
    source = "\n" * 90 + f'log(f"link {{name}} is now down")  # {HOSTILE}'
    target = replace(TARGET, files=(TargetFile('an "odd" folder/links.py', source.encode()),))
    trace = run_of(DOWN, "link 1-3 is now down")
    told = explain(replace(trace, header=replace(trace.header, target=target)))
    (tmp_path / "bug.html").write_text(page_of(told, "bug.trace"))
    with browsing((tmp_path / "bug.html").as_uri()) as page:
        page.goto((tmp_path / "bug.html").as_uri())
        page.click("#timeline a:text('links.py:91')")
        assert HOSTILE.splitlines()[0] in page.inner_text("mark:target")
