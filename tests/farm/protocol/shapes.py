"""Compares the shapes of all that Winnow sends, stores and serves with those of the last release.

    python -m tests.farm.protocol.shapes                   accepts a compatible change
    python -m tests.farm.protocol.shapes --release COMMIT  pins this build as the last release

RECIPES.md has the rules.
"""

import argparse
import json
import sys
import tomllib
from pathlib import Path

from tests.farm.protocol import kinds
from tests.farm.protocol.reading import Shapes, describe, misreadings
from winnow.farm import messages
from winnow.farm.storage.access import calls, ledger

FOLDER = Path(__file__).parent
ACCEPTED = FOLDER / "accepted.json"
BREAKS = FOLDER / "breaks.toml"

Build = dict[str, Shapes]


def of_this_build() -> Build:
    answers = describe(kinds.answers())
    for record in answers["records"].values():
        record["is_closed"] = False  # see farm/model/answers.py
    return {
        "PROTOCOL": describe(kinds.between_stores(), calls.PROTOCOL),
        "WORKER_PROTOCOL": describe(
            kinds.between_workers_and_coordinators(), messages.WORKER_PROTOCOL
        ),
        "stored": describe(kinds.stored(), ledger.RECORD_FORMAT),
        "answers": answers,
        "requests": describe(kinds.requests()),
    }


def file_of_the_release() -> Path:
    (path,) = FOLDER.glob("release-*.json")
    return path


def complaints(released: Build, built: Build, breaks: dict[str, str]) -> list[str]:
    """What would go wrong in an upgrade. `breaks` has the places that are known and handled."""

    def in_reading_old(part: str) -> dict[str, str]:
        return misreadings(released[part], built[part], is_writer_older=True)

    def in_reading_new(part: str) -> dict[str, str]:
        return misreadings(built[part], released[part], is_writer_older=False)

    found = [
        f"{place} {flaw}, so raise {part}"
        for part in ("PROTOCOL", "WORKER_PROTOCOL")
        if built[part]["version"] == released[part]["version"]
        for place, flaw in (in_reading_old(part) | in_reading_new(part)).items()
    ]
    old, new = released["stored"], built["stored"]
    if old["version"] == new["version"] and old["records"] != new["records"]:
        found.append("an earlier coordinator would drop or skip what is new: raise RECORD_FORMAT")
    gone = dict.fromkeys(released["answers"]["kinds"].keys() - built["answers"]["kinds"], "is gone")
    harms = {
        "what the last release has stored would not open whole": in_reading_old("stored"),
        "the last release's clients would trip over an answer": in_reading_new("answers") | gone,
        "the last release's requests would be refused": in_reading_old("requests"),
    }
    found += (
        f"{place} {flaw}, so {harm}"
        for harm, flaws in harms.items()
        for place, flaw in flaws.items()
        if place not in breaks
    )
    return found


def complaints_about(built: Build) -> list[str]:
    released = json.loads(file_of_the_release().read_text())
    return complaints(released, built, tomllib.loads(BREAKS.read_text()))


def text_of(built: Build) -> str:
    """JSON with a line for each record, so that a diff shows which have changed."""

    def table(rows: dict[str, str]) -> str:
        return "{\n" + ",\n".join(f"{json.dumps(key)}: {row}" for key, row in rows.items()) + "\n}"

    def part(shapes: Shapes) -> str:
        rows = {"version": json.dumps(shapes["version"])}
        for name, values in (("kinds", shapes["kinds"]), ("records", shapes["records"])):
            rows[name] = table({key: json.dumps(value) for key, value in values.items()})
        return table(rows)

    return table({name: part(shapes) for name, shapes in built.items()}) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--release", metavar="COMMIT")
    release, built = parser.parse_args().release, of_this_build()
    if found := complaints_about(built):
        sys.exit("\n".join([*found, f"If a break is meant and handled, say how in {BREAKS}."]))
    ACCEPTED.write_text(text_of(built))
    if release:
        file_of_the_release().unlink()
        (FOLDER / f"release-{release}.json").write_text(text_of(built))
        BREAKS.write_text(BREAKS.read_text().partition("\n\n")[0] + "\n\n")


if __name__ == "__main__":
    main()
