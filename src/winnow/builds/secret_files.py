"""Recognizes the files that usually hold a secret. Whoever gets a trace can read all its files."""

import re
from pathlib import PurePosixPath

_CREDENTIALS = re.compile(r"\.(netrc|pypirc|pgpass)|id_(rsa|dsa|ecdsa|ed25519)")
_VARIABLES = re.compile(r"\.env(\.(?!example|sample|template|dist).*)?")
_SECRET_VARIABLE = re.compile(
    rb"(TOKEN|SECRET|PASSWORD|KEY)\w{0,99} *= *[\"']?[^\s\"']", re.IGNORECASE
)
_PRIVATE_KEY = re.compile(rb"^-----BEGIN [A-Z ]*PRIVATE KEY-----\r?\n[A-Za-z0-9+/]", re.MULTILINE)


def holds_credentials(path: str, content: bytes) -> bool:
    name = PurePosixPath(path).name
    is_of_variables = _VARIABLES.fullmatch(name) and _SECRET_VARIABLE.search(content)
    return bool(is_of_variables or _CREDENTIALS.fullmatch(name))


def is_a_private_key(content: bytes) -> bool:
    return b"PRIVATE KEY" in content and bool(_PRIVATE_KEY.search(content))
