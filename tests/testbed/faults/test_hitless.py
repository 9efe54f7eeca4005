"""The invariant `hitless`, and the longest outage in a run's summary."""

import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.minimize.toy import make_target
from tests.testbed.faults.routers import SETTLE, patched, router, run, target_file, verdict_of
from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.wording import sentence_of
from winnow.fixes.comparable import comparable_build
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.trace.errors import BadInputError
from winnow.trace.targets.target_file import load_target

RESET = {"do": "channel-reset", "replica": 0, "switch": 1}


def test_a_summary_gives_an_outage_that_is_shorter_than_grace(tmp_path: Path) -> None:
    trace = run(tmp_path, router("rewrites-late"), RESET)
    assert verdict_of(trace) == "clean"
    assert 0.5 < (trace.summary.longest_outage_s or 0) < 1.1


def test_a_controller_that_rewrites_its_entries_at_once_is_hitless(tmp_path: Path) -> None:
    trace = run(tmp_path, router(outage_s=0.3), RESET)
    assert (verdict_of(trace), trace.summary.longest_outage_s) == ("clean", 0)


def test_a_controller_that_never_forwards_does_not_pass_as_hitless(tmp_path: Path) -> None:
    folder = make_target(tmp_path / "idle", "def react(switch): pass", '"hitless"')
    with (folder / "target.toml").open("a") as file:
        file.write("outage = 0.2\n")
    summary = run(tmp_path, load_target(folder), {"do": "link-down", "a": 1, "b": 2}).summary
    assert summary.unjudged == 'the invariant "hitless" judged nothing'


def test_an_outage_within_the_limit_is_no_violation(tmp_path: Path) -> None:
    assert verdict_of(run(tmp_path, router("rewrites-late", 1.5), RESET)) == "clean"


def test_a_longer_outage_is_replayed_and_cannot_be_fixed_by_a_laxer_limit(tmp_path: Path) -> None:
    trace = run(tmp_path, router("rewrites-late", 0.3), RESET)
    assert verdict_of(trace) == "hitless"
    assert (diagnosis := diagnose(trace)) and "outage" in sentence_of(diagnosis)
    assert Replayer(trace).attempt(Subsequence((0,))).outcome == "reproduced"
    for build, outcome in ((router("rewrites-late", 5), "reproduced"), (router(), "missed")):
        judged = comparable_build(trace.header.target, build)
        assert Replayer(trace, judged).attempt().outcome == outcome


def test_a_settle_waits_for_the_limit_even_if_blackholes_are_not_judged(tmp_path: Path) -> None:
    target = router("wipes-as-it-stops", 5)
    target = replace(target, check=replace(target.check, invariants=("hitless",)))
    assert verdict_of(run(tmp_path, target, {"do": "controller-stop", "replica": 0})) == "hitless"


def test_hosts_whose_switch_has_rebooted_are_excused_until_the_next_settle(tmp_path: Path) -> None:
    reboot = {"do": "switch-down", "switch": 1}, {"do": "switch-up", "switch": 1}, SETTLE
    assert verdict_of(run(tmp_path, router("rewrites-late", 0.3), *reboot)) == "clean"
    assert verdict_of(run(tmp_path, router("rewrites-late", 0.3), *reboot, RESET)) == "hitless"


def test_a_failure_elsewhere_excuses_no_other_hosts(tmp_path: Path) -> None:
    spare_port_fails = {"do": "port-down", "switch": 3, "port": 4}
    trace = run(tmp_path, router("rewrites-late", 0.3), spare_port_fails, RESET)
    assert verdict_of(trace) == "hitless"


def test_the_time_for_which_a_write_is_held_is_no_outage(tmp_path: Path) -> None:
    hold = {"do": "hold", "switch": 1, "type": "FLOW_MOD", "subtype": "add"}
    trace = run(tmp_path, router(outage_s=0.3), hold, RESET, {"do": "settle", "wait": 1.5})
    assert verdict_of(trace) == "clean"


@pytest.mark.parametrize(("habit", "verdict"), [("", "hitless"), ("passes-frames-on", "clean")])
def test_a_frame_that_goes_to_the_controller_is_lost_unless_it_is_passed_on(
    tmp_path: Path, habit: str, verdict: str
) -> None:
    target = router(f"rewrites-late takes-misses {habit}", 0.4)
    assert verdict_of(run(tmp_path, target, RESET)) == verdict


def test_an_outage_limit_turns_the_invariant_on(tmp_path: Path) -> None:
    target = load_target(target_file(tmp_path / "new", check="outage = 0.5"))
    assert "hitless" in target.check.invariants


def test_the_invariant_is_refused_without_its_limit(tmp_path: Path) -> None:
    (tmp_path / "target.toml").write_text('command = ["x"]\n[check]\ninvariants = ["hitless"]')
    with pytest.raises(BadInputError, match=r"target.toml:3: `hitless` has no limit"):
        load_target(tmp_path)


def test_an_input_that_changes_nothing_excuses_no_outage(tmp_path: Path) -> None:
    trace = run(tmp_path, router("rewrites-late", 0.3), {"do": "switch-up", "switch": 1}, RESET)
    assert verdict_of(trace) == "hitless"


def _chain(folder: Path, *switches_of_h1: int) -> str:
    """Switches 1, 2 and 3 in a row, with h2 in the middle and a spare port at the end."""
    h1, h2 = ({"name": f"h{n}", "mac": f"02:00:00:00:00:0{n}", "ip": f"10.0.0.{n}"} for n in (1, 2))
    network = {
        "switches": [1, 2, 3],
        "links": [{"a": near, "a_port": 2, "b": near + 1, "b_port": 1} for near in (1, 2)],
        "hosts": [{**h1, "switch": each, "port": 3} for each in switches_of_h1]
        + [{**h2, "switch": 2, "port": 3}],
        "spare_ports": [{"switch": 3, "port": 4}],
    }
    (path := folder / "network.json").write_text(json.dumps(network))
    return str(path)


def test_a_bonded_host_whose_own_port_fails_is_excused(tmp_path: Path) -> None:
    fault, network = {"do": "port-down", "switch": 1, "port": 3}, _chain(tmp_path, 1, 3)
    assert (
        verdict_of(run(tmp_path, router("fails-over-late", 0.3), fault, topology=network))
        == "clean"
    )


def test_hosts_whose_moved_link_is_plugged_back_are_excused(tmp_path: Path) -> None:
    move = {"do": "link-move", "a": 1, "b": 2, "switch": 3, "port": 4}
    lines = move, {"do": "settle", "wait": 3}, {"do": "link-up", "a": 1, "b": 2}
    target = router("probes-links", 0.05)
    assert verdict_of(run(tmp_path, target, *lines, topology=_chain(tmp_path, 1))) == "clean"


def test_a_run_that_ends_with_the_controller_down_has_still_judged_outages(tmp_path: Path) -> None:
    trace = run(tmp_path, router(outage_s=0.3), {"do": "controller-stop", "replica": 0})
    assert "hitless" not in trace.summary.idle_invariants


def test_a_switch_that_comes_back_excuses_no_hosts_that_are_moved_onto_it(tmp_path: Path) -> None:
    early = "[writers[it].write(changes_for(it)) for it in writers if it != switch]"
    target = patched(
        router("rewrites-late", 0.3), "writer.write(wipe)", f"writer.write(wipe), {early}"
    )
    down, up = ({"do": do, "switch": 2} for do in ("switch-down", "switch-up"))
    assert verdict_of(run(tmp_path, target, down, SETTLE, up)) == "hitless"


def test_the_failure_of_a_parallel_link_excuses_no_outage_on_the_other(tmp_path: Path) -> None:
    network = json.loads((path := Path(_chain(tmp_path, 1))).read_text())
    network["links"].append({"a": 1, "a_port": 4, "b": 2, "b_port": 4})
    path.write_text(json.dumps(network))
    target = router("rewrites-late ignores-ports", 0.3)
    unused_fails = {"do": "link-down", "a": 1, "b": 2, "a_port": 4}
    assert verdict_of(run(tmp_path, target, unused_fails, RESET, topology=str(path))) == "hitless"


def test_an_outage_in_which_the_controller_keeps_asking_a_peer_does_not_pass(
    tmp_path: Path,
) -> None:
    asks = """line = socket.socket(fileno=os.dup(writer.get_extra_info("socket").fileno()))
        line.settimeout(9)
        until_s = time.process_time() + 0.5
        while time.process_time() < until_s:
            line.sendall(message(ECHO_REQUEST)), line.recv(999)
        reroute()"""
    target = patched(
        router("rewrites-late", 0.7), "asyncio.get_running_loop().call_later(1, reroute)", asks
    )
    target = replace(target, check=replace(target.check, grace_s=30))
    assert "longer than `outage`" in run(tmp_path, target, RESET).summary.unjudged
