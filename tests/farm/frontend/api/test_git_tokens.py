"""A build that an earlier release packed with its `.git` gives no reader the token in that."""

import os
from pathlib import Path

import httpx
import pytest

from tests.farm.frontend.api.served import served
from winnow.builds import archive
from winnow.trace.hashing import blob_id


@pytest.mark.parametrize(
    ("name", "text", "status"),
    [
        ("src/.git/config", "url = https://ci:token@example.org/a", 403),
        (".git/modules/lib/config", "extraheader = AUTHORIZATION: basic dG9rZW4=", 403),
        ("root/.git-credentials", "https://ci:token@example.org", 403),
        (".git/config", "url = git@example.org:a", 200),
        ("etc/config", "url = https://admin:admin@localhost", 200),
    ],
)
def test_only_a_token_that_may_submit_gets_a_build_with_gits_credentials(
    tmp_path: Path, name: str, text: str, status: int
) -> None:
    (path := tmp_path / "build" / name).parent.mkdir(parents=True)
    path.write_text(text)
    (tmp_path / "build/.a-program").write_bytes(os.urandom(3 * 2**20))
    archive.pack(tmp_path / "build", tmp_path / "archive", is_exact=True)  # which keeps `.git`
    data = (tmp_path / "archive").read_bytes()
    submitter, reader = ({"Authorization": f"Bearer {secret}"} for secret in "sr")
    with served() as farm, httpx.Client(base_url=farm.url, trust_env=False, timeout=60) as http:
        http.put(f"/v1/bundles/{blob_id(data)}", content=data, headers=submitter).raise_for_status()
        assert http.get(f"/v1/traces/{blob_id(data)}", headers=submitter).content == data
        answer = http.get(f"/v1/traces/{blob_id(data)}", headers=reader)
    assert (answer.status_code, answer.content == data) == (status, status == 200)
