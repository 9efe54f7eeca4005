"""`winnow submit` puts back any file of a backup, and not only a trace."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from typer.testing import CliRunner, Result

from tests.farm.frontend.api.served import WITH_AN_OPERATOR, Served, served
from tests.farm.frontend.api.test_named_files import NAMING_TRACE
from winnow.cli.main import app
from winnow.farm.operate.backup import path_in
from winnow.trace.hashing import blob_id


@pytest.fixture
def farm() -> Iterator[Served]:
    with served(tokens=WITH_AN_OPERATOR) as farm:
        yield farm


def _submit(farm: Served, path: Path, data: bytes, token: str = "a") -> Result:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data)
    env = {"WINNOW_URL": farm.url, "WINNOW_TOKEN": token}
    return CliRunner().invoke(app, ["submit", str(path), "--no-minimize"], env=env)


@pytest.mark.parametrize("data", [b"a history", NAMING_TRACE], ids=["no trace", "lacks its build"])
def test_a_file_that_cannot_be_submitted_is_put_back(
    farm: Served, tmp_path: Path, data: bytes
) -> None:
    done = _submit(farm, path_in(tmp_path, blob_id(data)), data)
    assert done.exit_code == 0, done.output
    assert farm.storage.contents.blobs[blob_id(data)] == data


def test_only_an_operator_puts_back_and_only_a_backups_sound_file(
    farm: Served, tmp_path: Path
) -> None:
    path = path_in(tmp_path, blob_id(b"a history"))
    assert _submit(farm, path, b"a history", token="s").exit_code
    assert "is not the file" in _submit(farm, path, b"damaged").output
    assert "not a trace" in _submit(farm, tmp_path / path.name, b"a history").output
    assert not farm.storage.contents.blobs
