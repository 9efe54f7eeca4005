"""Files that would open the farm to the wrong people are refused."""

import json
from pathlib import Path

import pytest

from winnow.farm.config import CoordinatorConfig, load_config
from winnow.trace.errors import BadInputError


@pytest.mark.parametrize("secrets", [[""], [" "], ["same", "same"]])
def test_an_empty_or_shared_secret_is_refused(secrets: list[str], tmp_path: Path) -> None:
    access = {"farm_id": "farm", "stores": [], "role": "coordinator", "password": "password"}
    tokens = [{"name": "someone", "right": "read", "secret": secret} for secret in secrets]
    path = tmp_path / "coordinator.json"
    path.write_text(json.dumps({"access": access, "coordinators": [], "tokens": tokens}))
    with pytest.raises(BadInputError, match="secret"):
        load_config(path, CoordinatorConfig)
