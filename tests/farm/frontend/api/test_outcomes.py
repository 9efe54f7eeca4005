"""A request that has changed something is never answered with a refusal."""

from typing import Any

import httpx
import pytest

from tests.farm.frontend.api.served import WITH_AN_OPERATOR, served

REQUESTS = {
    "tokens": {"name": "new", "right": "submit", "secret": "0123456789abcdef" * 3},
    "tokens/revoke": {"name": "ci"},
    "teams": {"team": "default", "weight": 3},
}


@pytest.mark.parametrize("path", REQUESTS)
@pytest.mark.parametrize(("is_written", "status"), [(True, 504), (False, 503)])
def test_stores_that_fail_during_a_request_give_a_refusal_only_if_nothing_was_written(
    monkeypatch: pytest.MonkeyPatch, path: str, is_written: bool, status: int
) -> None:
    with served(tokens=WITH_AN_OPERATOR) as api:
        append = api.storage.ledger.append

        async def append_and_fail(*arguments: Any) -> int:
            api.storage.faults.cut_off = not is_written
            version = await append(*arguments)
            api.storage.faults.cut_off = True
            return version

        monkeypatch.setattr(api.storage.ledger, "append", append_and_fail)
        headers = {"Authorization": "Bearer a"}
        answer = httpx.post(
            f"{api.url}/v1/{path}", json=REQUESTS[path], headers=headers, timeout=60
        )
    assert answer.status_code == status, answer.text
