"""`winnow worker --join`, on a real farm with TLS."""

import os
import subprocess
import time
from pathlib import Path

import pytest

from tests.farm.operate.test_local import WINNOW, folder, winnow  # noqa: F401 (a fixture)
from winnow.farm.operate.local import LocalFarm

KESTREL = Path(__file__).parents[3] / "targets" / "kestrel"


def test_an_ephemeral_worker_enrols_works_and_leaves_no_folder(
    folder: Path,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    farm = LocalFarm(folder)
    farm.create_if_new(tls=True)
    up = winnow("up", "--dir", folder, "--workers", 0, "--detach")
    monkeypatch.setenv("WINNOW_URL", up["url"])
    monkeypatch.setenv("WINNOW_CA_FILE", str(farm.config_folder / "authority.pem"))
    (temporary := folder / "tmp").mkdir()
    env = os.environ | {"TMPDIR": str(temporary)}
    monkeypatch.setenv("WINNOW_TOKEN", up["token"])
    pool = winnow("token", "make", "spot", "--right", "join")["secret"]
    team = winnow("token", "make", "ci", "--right", "submit", "--team", "red")["secret"]
    monkeypatch.setenv("WINNOW_TOKEN", team)
    with subprocess.Popen([WINNOW, "worker", "--join", pool, "--ephemeral"], env=env) as worker:
        try:
            (job,) = winnow("campaign", KESTREL, "-t", "ring:4", "--events", 300)["jobs"]
            while not winnow("workers")["workers"]:
                assert worker.poll() is None
                time.sleep(0.5)
            assert winnow("status", job, "--wait")["state"] == "done"
        finally:
            worker.terminate()
    assert worker.returncode == 0 and not any(temporary.glob("winnow-worker-*"))


def test_a_client_that_leaves_out_tls_is_told_to_write_https(
    folder: Path,  # noqa: F811
) -> None:
    LocalFarm(folder).create_if_new(tls=True)
    up = winnow("up", "--dir", folder, "--workers", 0, "--detach")
    env = {"WINNOW_URL": up["url"].replace("https:", "http:"), "WINNOW_TOKEN": up["token"]}
    done = subprocess.run(
        [WINNOW, "status"], env=os.environ | env, capture_output=True, text=True, check=False
    )
    assert done.returncode == 3 and "if it has TLS, write https://" in done.stderr


@pytest.mark.parametrize(
    ("words", "advice"),
    [
        (["--ephemeral"], "needs --join"),
        (["--join", "x"], "--dir"),
        (["--join", "", "--ephemeral"], "needs a token"),
        (["--join", "x", "--ephemeral"], "WINNOW_URL is not set"),
    ],
)
def test_a_worker_says_what_it_lacks_to_join(words: list[str], advice: str) -> None:
    assert advice in winnow("worker", *words, status=2)["error"]
