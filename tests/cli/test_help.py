import re

import typer
from typer.core import TyperGroup
from typer.testing import CliRunner

from winnow.cli.main import app


def test_the_help_lists_every_command_once_and_cuts_no_sentence_off() -> None:
    group = typer.main.get_command(app)
    assert isinstance(group, TyperGroup)
    listing = CliRunner().invoke(app, ["--help"]).output.partition("Get started:")[2]
    assert sorted(re.findall(r"^  ([a-z]+)  ", listing, re.MULTILINE)) == sorted(group.commands)
    assert "..." not in listing
