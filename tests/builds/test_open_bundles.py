"""An open bug of bundles. Its test is expected to fail."""

from contextlib import suppress
from pathlib import Path

import zstandard

from tests.builds.test_bundles import _bundle_of, own_installs  # noqa: F401 (a fixture)
from tests.open_bugs import open_bug
from winnow.builds import bundles
from winnow.trace.errors import BadInputError


@open_bug("only a target's `files` are searched for secrets")
def test_a_bundle_with_a_file_of_passwords_is_refused_or_packed_without_it(tmp_path: Path) -> None:
    (tmp_path / "dist").mkdir()
    (tmp_path / "dist/start").write_text("a program")
    (tmp_path / "dist/.netrc").write_text("machine example.org login ci password a-secret")
    with suppress(BadInputError):
        packed = zstandard.open(bundles.archive_of(_bundle_of(tmp_path))).read()
        assert b"a-secret" not in packed
