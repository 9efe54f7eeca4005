"""What a story says is true, and what `winnow export` prints can be run."""

from pathlib import Path

from msgspec import msgpack
from msgspec.structs import replace

from tests.minimize.toy import failure, make_target, winnow
from winnow import api
from winnow.minimize.certificate import CERTIFICATE, verify_trace
from winnow.trace.file import encode_trace
from winnow.trace.topologies.topology import HostStart

CRASHES = "def react(switch):\n    assert switch != 1"
DOWN: dict[str, object] = {"do": "link-down", "a": 1, "b": 2}
UP = DOWN | {"do": "link-up"}
SETTLE: dict[str, object] = {"do": "settle"}


def test_a_story_does_not_say_that_timing_does_not_matter_where_it_does(tmp_path: Path) -> None:
    """It crashes only if the link comes back within a second, and not at once."""
    code = """
        changed_s = []

        def react(switch):
            if switch == 1:
                changed_s.append(time.monotonic())
                assert not (len(changed_s) == 2 and 0.004 < changed_s[1] - changed_s[0] < 1)
    """
    target, result = make_target(tmp_path / "toy", code), tmp_path / "minimal.trace"
    api.record(target, "ring:4", [DOWN, SETTLE, UP], tmp_path / "failure.trace")
    status, _, story = winnow("minimize", tmp_path / "failure.trace", "-o", result, "-j", 1)
    assert status == 0, story
    for lines in ([DOWN, SETTLE, UP | {"wait": 2}], [UP, SETTLE, DOWN]):
        assert api.record(target, "ring:4", lines).summary.violation is None
    assert "Inputs (2 of 2" in story
    assert "timing do not matter" not in story


def test_an_exported_scenario_runs_on_the_exported_topology(tmp_path: Path) -> None:
    """A result may say where a host starts that has gone with its switch.

    The search leaves such starts in, as for Kestrel on leaf-spine:8. Here one is put in by hand.
    """
    target, path = make_target(tmp_path / "toy", CRASHES), tmp_path / "minimal.trace"
    whole = api.read_trace(failure(tmp_path, target, 1, "tree:7"))
    result = api.minimize(whole)
    network, kept = whole.header.topology, result.header.topology.switches
    gone = next(host for host in network.hosts if host.switch not in kept)
    certificate = verify_trace(result)
    starts = (HostStart(gone.name, gone.switch, gone.port),)
    certificate = replace(certificate, subsequence=replace(certificate.subsequence, starts=starts))
    attachments = result.attachments | {CERTIFICATE: msgpack.encode(certificate)}
    path.write_bytes(encode_trace(replace(result, attachments=attachments)))
    for kind in ("scenario", "topology"):
        winnow("export", path, "--format", kind, "-o", tmp_path / f"{kind}.json")
    for topology in ("tree:7", tmp_path / "topology.json"):
        status, _, errors = winnow(
            "record", target, "-t", topology, "-s", tmp_path / "scenario.json"
        )
        assert status == 1, errors


def test_the_export_of_a_recording_keeps_the_first_line_as_it_was_written(tmp_path: Path) -> None:
    opening = SETTLE | {"only": [1, 2], "seeds": [{"name": "PYTHONHASHSEED", "values": [7]}]}
    target, trace = make_target(tmp_path / "toy", CRASHES), tmp_path / "failure.trace"
    api.record(target, "ring:4", [opening, DOWN], trace)
    assert winnow("export", trace)[1]["lines"][0] == opening
