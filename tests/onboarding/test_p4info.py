"""`winnow init --from` with a P4Info."""

from pathlib import Path

from tests.cli.test_commands import winnow
from winnow.trace.targets.target_file import load_target

PETREL = Path(__file__).parents[2] / "targets/p4runtime"


def test_a_p4info_gives_its_tables_and_fields_and_leaves_its_actions_to_the_user(
    tmp_path: Path,
) -> None:
    source = PETREL / "petrel.p4info.txtpb"
    winnow("init", tmp_path, "--from", source, "--", "sleep", "{device_addresses}")
    written, shipped = load_target(tmp_path).p4runtime, load_target(PETREL).p4runtime
    assert written and shipped
    assert (written.tables, written.fields, written.actions) == (shipped.tables, shipped.fields, {})
    assert '# "set_egress" = ""  # its parameters: port' in (tmp_path / "target.toml").read_text()


def test_a_file_that_is_no_p4info_is_refused_and_nothing_is_written(tmp_path: Path) -> None:
    (source := tmp_path / "main.p4info.txt").write_text("tables {")
    assert "this is no P4Info" in winnow("init", tmp_path, "--from", source).stderr
    assert not (tmp_path / "target.toml").exists()
