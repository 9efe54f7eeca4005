"""A team keeps its results as regression tests, so those of an earlier version must stay good.

The files were made at efcab87, and assumed-master.verified at 422eb5c. Never make them anew: if a
change breaks them, mend the change.
"""

from pathlib import Path

import pytest
from msgspec import msgpack

from tests.cli.test_commands import as_json
from winnow.minimize.certificate import CERTIFICATE, CertificateError, verify_trace
from winnow.report.page.explanation import explain
from winnow.trace.file import read_trace

RESULTS = sorted(Path(__file__).with_name("earlier_results").glob("*.result"))
each_result = pytest.mark.parametrize("path", RESULTS, ids=lambda path: path.stem)


@each_result
def test_an_earlier_result_verifies_and_has_a_page(path: Path) -> None:
    assert verify_trace(read_trace(path)).reproduced == 5
    assert explain(read_trace(path)).mistake


@each_result
def test_an_earlier_result_does_not_verify_with_an_input_left_out(path: Path) -> None:
    result = read_trace(path)
    certificate = msgpack.decode(result.attachments[CERTIFICATE])
    certificate["subsequence"]["inputs"].pop()
    result.attachments[CERTIFICATE] = msgpack.encode(certificate)
    with pytest.raises(CertificateError, match="another subsequence"):
        verify_trace(result)


@each_result
@pytest.mark.parametrize(
    "change",
    [{"switches": [1]}, {"gaps": [[1, 9.0]]}, {"seeds": []}, {"inputs": [*range(3000)]}],
    ids=lambda change: next(iter(change)),
)
def test_looking_like_another_version_excuses_no_change(
    path: Path, change: dict[str, object]
) -> None:
    result = read_trace(path)
    certificate = msgpack.decode(result.attachments[CERTIFICATE])
    certificate["subsequence"] |= change
    result.attachments[CERTIFICATE] = msgpack.encode(certificate)
    with pytest.raises(CertificateError, match="another subsequence"):
        verify_trace(result)


@each_result
def test_an_earlier_result_still_replays(path: Path) -> None:
    assert as_json("replay", path, "--times", "3", status=1)["reproduced"]


def test_one_verifies_whose_rewritten_line_has_both_a_wait_and_a_selector() -> None:
    """Its hash left out the wait, and took in a selector that is now encoded otherwise."""
    assert verify_trace(read_trace(RESULTS[0].with_name("rewritten-line.verified"))).inputs


def test_one_of_422eb5c_verifies_and_has_a_page() -> None:
    result = read_trace(RESULTS[0].with_name("assumed-master.verified"))
    assert verify_trace(result).reproduced == 5
    assert explain(result).mistake
