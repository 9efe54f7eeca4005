"""Which handlers are sure not to take an error, by the source of a program and its library."""

from pathlib import Path

import pytest

from winnow.testbed.logs.lineage import Lineages

FILES = {
    "app/main.py": """import fast, socket, store.errors
from store import Failure as Renamed, errors
from fast import NativeError
class ConfigError(Exception): ...
class LinkError(KeyError): ...
class PortError(LinkError): ...
class WrappedError(NativeError): ...
Retried = ConfigError, PortError
""",
    "lib/store/__init__.py": "from .errors import StoreError as Failure",
    "lib/store/errors.py": "class StoreError(OSError): ...\nclass Circle(Circle): ...",
    "lib/store/lease.py": "from . import errors\nclass Stale(errors.StoreError): ...",
}


@pytest.mark.parametrize(
    ("error", "handled", "is_unrelated"),
    [
        ("PortError", "ConfigError", True),
        ("PortError", "ValueError socket.herror Renamed", True),
        ("LinkError", "PortError", True),
        ("PortError", "NativeError WrappedError fast.errors.Refused", True),
        ("store.lease.Stale", "ConfigError", True),
        ("PortError", "LinkError", False),
        ("PortError", "ConfigError LookupError", False),
        ("PortError", "Retried", False),
        ("PortError", "fast.RETRIED", False),
        ("PortError", "fast.LinkError", False),
        ("WrappedError", "ConfigError", False),
        ("store.lease.Stale", "Renamed", False),
        ("store.lease.Stale", "errors.StoreError", False),
        ("store.lease.Stale", "store.errors.StoreError", False),
        ("store.lease.Stale", "socket.error", False),
        ("store.errors.Circle", "ConfigError", False),
        ("main.<locals>.Inner", "ConfigError", False),
    ],
)
def test_a_handler_is_ruled_out_only_if_the_source_shows_that_it_takes_other_classes(
    tmp_path: Path, error: str, handled: str, is_unrelated: bool
) -> None:
    for name, text in FILES.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    lineages = Lineages(tmp_path, ["/app/main.py", "/lib/store/lease.py"])
    assert lineages.are_unrelated(error, handled.split()) is is_unrelated
