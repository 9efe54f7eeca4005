"""`winnow submit` puts back any file of a backup, and not only a trace."""

import asyncio
from collections.abc import Iterator
from pathlib import Path

import httpx
import pytest
from typer.testing import CliRunner, Result

from bench.farm.standin import Planted, standin_trace
from tests.farm.frontend.api.served import WITH_AN_OPERATOR, Served, served
from tests.farm.frontend.api.test_named_files import NAMING_TRACE
from tests.minimize.planted import Bug
from winnow.cli.main import app
from winnow.farm.config import Token
from winnow.farm.operate.backup import path_in
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.trace_registry import TraceRegistry
from winnow.trace.hashing import blob_id

TRACE = standin_trace(Planted(Bug(5, ()), 1.0), "look", "run")
RED = Token(name="red", right="submit", secret="red", team="red")


@pytest.fixture
def farm() -> Iterator[Served]:
    with served(tokens=(*WITH_AN_OPERATOR, RED)) as farm:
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


def _may_read(farm: Served, token: str) -> bool:
    headers = {"Authorization": f"Bearer {token}"}
    answer = httpx.get(f"{farm.url}/v1/traces/{blob_id(TRACE)}", headers=headers, trust_env=False)
    return answer.content == TRACE


def test_a_trace_that_is_put_back_goes_only_to_the_team_that_had_it(
    farm: Served, tmp_path: Path
) -> None:
    path = path_in(tmp_path, blob_id(TRACE))
    assert "Saved as trace" in _submit(farm, path, TRACE, token="red").output
    del farm.storage.contents.blobs[blob_id(TRACE)]
    assert _submit(farm, path, TRACE).exit_code == 0
    assert _may_read(farm, "red") and not _may_read(farm, "r")


def test_a_trace_that_the_farm_never_had_is_acknowledged_for_no_team(
    farm: Served, tmp_path: Path
) -> None:
    assert _submit(farm, path_in(tmp_path, blob_id(TRACE)), TRACE).exit_code == 0
    assert _may_read(farm, "a") and not _may_read(farm, "red") and not _may_read(farm, "r")
    registry = TraceRegistry(farm.storage, Catalog(farm.storage.ledger))
    assert not asyncio.run(registry.disown_unless_saved(blob_id(TRACE)))
