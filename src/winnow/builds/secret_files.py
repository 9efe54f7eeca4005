"""Recognizes the files that usually hold a secret. Whoever gets a trace can read all its files."""

import re
from pathlib import PurePosixPath

_NAMES = re.compile(
    r"\.env(\.(?!example|sample|template|dist).*)?|\.(netrc|pypirc|pgpass)|id_(rsa|dsa|ecdsa|ed25519)"
)
_PRIVATE_KEY = re.compile(rb"^-----BEGIN [A-Z ]*PRIVATE KEY-----\r?\n[A-Za-z0-9+/]", re.MULTILINE)


def is_named_as_a_secret(path: str) -> bool:
    return bool(_NAMES.fullmatch(PurePosixPath(path).name))


def is_a_private_key(content: bytes) -> bool:
    return b"PRIVATE KEY" in content and bool(_PRIVATE_KEY.search(content))
