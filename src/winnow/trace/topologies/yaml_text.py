"""Reads YAML with each number and boolean left as it was typed.

YAML would take the ports 22:22 for a time of day, and the id 0010 for an octal number.
"""

from typing import Any

import yaml  # type: ignore[import-untyped]


class _TextLoader(yaml.SafeLoader):  # type: ignore[misc]
    pass


for _kind in ("int", "float", "bool", "timestamp"):
    _TextLoader.add_constructor(f"tag:yaml.org,2002:{_kind}", _TextLoader.construct_yaml_str)


def load_as_text(text: str) -> Any:
    return yaml.load(text, _TextLoader)
