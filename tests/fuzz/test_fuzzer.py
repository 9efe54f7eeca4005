"""The fuzzer's choices, against a make-believe controller that always answers in the same way."""

from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path

import pytest
from msgspec.structs import replace

from winnow.fuzz.fuzzer import Fuzzer
from winnow.fuzz.mix import DEFAULT_WEIGHTS
from winnow.trace.errors import BadInputError
from winnow.trace.events import Fate, Input, Message, Record, StateChange
from winnow.trace.generators import generate
from winnow.trace.kinds import FAULT_KINDS, RECOVERY_OF
from winnow.trace.lines import Line
from winnow.trace.openflow_types import TYPE_NUMBERS
from winnow.trace.scenario import format_line, load_scenario
from winnow.trace.target import Peers, Target
from winnow.trace.topology import Topology

TARGET = Target("example", ("run",), replicas=3, peers=Peers("lines"), fuzz_commands=(("reload",),))
FAILURE_OF = {recovery: failure for failure, recovery in RECOVERY_OF.items()}
REPLICA_FAULTS = ("controller-crash", "controller-pause", "partition")
TIME_TO_HEAR_S = TARGET.check.grace_s / 5
Burst = list[Line]


def answers_to(line: Line, time_us: int) -> Iterator[Record]:
    def message(source: int, dest: int, data: bytes) -> Message:
        return Message(time_us + 1000, source, dest, data, -1, Fate.DELIVERED)

    def header(name: str) -> bytes:
        return bytes([4, TYPE_NUMBERS[name]])

    yield message(~0, 1, header("ECHO_REQUEST"))
    if line.a is not None:
        yield message(line.a, ~0, header("PORT_STATUS"))
        yield message(~0, ~1, b'{"type": "commit"}')
        yield message(~0, line.a, header("FLOW_MOD"))
    elif line.do == "host-move" and line.switch is not None:
        yield message(line.switch, ~0, header("PACKET_IN"))
    elif line.do in REPLICA_FAULTS:
        yield message(~1, ~2, b'{"type": "vote"}')
        yield StateChange(time_us + 100_000, 1, "leader", (), -1)


def run(
    seed: int, topology: Topology, target: Target = TARGET, count: int = 1500, mute: bool = False
) -> list[Burst]:
    fuzzer = Fuzzer(seed, topology, target)
    bursts: list[Burst] = []
    seen: list[Record] = []
    for number in range(count):
        bursts.append(fuzzer.burst(seen))
        seen = []
        for line in bursts[-1][:-1]:
            numbered = replace(line, replica=0) if line.replica == "master" else line
            seen.append(Input(number * 50_000, 0, numbered, master=0, changed=True))
            seen += [] if mute else answers_to(line, number * 50_000)
    return bursts


@cache
def usual_run(spec: str, replicas: int = 3) -> list[Burst]:
    return run(1, generate(spec), replace(TARGET, replicas=replicas))


def lines_of(bursts: list[Burst]) -> list[Line]:
    return [line for burst in bursts for line in burst]


def faults_of(bursts: list[Burst]) -> list[Line]:
    lines = [line for line in lines_of(bursts) if line.selector is None]
    return [replace(line, wait_s=0, after=None, within_s=None) for line in lines]


def with_outages(bursts: list[Burst]) -> Iterator[tuple[Line, set[tuple[object, ...]]]]:
    """Each line, and the failures that are in force as it goes in."""
    outages: set[tuple[object, ...]] = set()
    for line in lines_of(bursts):
        yield line, outages
        subject = (line.switch, line.a, line.b, line.alias or line.replica)
        if line.selector is None and line.do in RECOVERY_OF:
            outages.add((line.do, *subject))
        elif line.selector is None and line.do in FAILURE_OF:
            outages.remove((FAILURE_OF[line.do], *subject))


def test_the_seed_fixes_the_faults_whatever_the_controller_does() -> None:
    ring = generate("ring:8")
    assert run(1, ring, count=200) == run(1, ring, count=200)
    assert faults_of(run(1, ring, count=200)) == faults_of(run(1, ring, count=200, mute=True))
    assert faults_of(run(1, ring, count=200)) != faults_of(run(2, ring, count=200))


@pytest.mark.parametrize("replicas", [1, 2, 3, 5])
@pytest.mark.parametrize("spec", ["ring:1,hosts=0", "mesh:2", "ring:8", "fat-tree:100"])
def test_its_lines_are_a_valid_scenario_on_any_network(
    tmp_path: Path, spec: str, replicas: int
) -> None:
    bursts = usual_run(spec, replicas)
    assert all(burst[-1].do == "settle" for burst in bursts)
    lines = lines_of(bursts)
    (tmp_path / "inputs").write_text("\n".join(map(format_line, lines)))
    assert load_scenario(tmp_path / "inputs", generate(spec), replicas, ["leader"]) == lines


@pytest.mark.parametrize("replicas", [1, 2, 3, 5])
def test_a_majority_and_every_channel_are_up_at_each_settle(replicas: int) -> None:
    for line, outages in with_outages(usual_run("ring:8", replicas)):
        if line.do == "settle":
            kinds = Counter(outage[0] for outage in outages)
            assert not kinds["channel-down"]
            assert 2 * sum(kinds[kind] for kind in REPLICA_FAULTS) < replicas


def test_every_kind_of_fault_comes_and_most_overlap_with_another() -> None:
    bursts = usual_run("fat-tree:100")
    assert {line.do for line in lines_of(bursts)} >= {
        *DEFAULT_WEIGHTS,
        *(RECOVERY_OF.get(kind, kind) for kind in DEFAULT_WEIGHTS),
    }
    overlaps = [bool(outages) for line, outages in with_outages(bursts) if line.do in FAULT_KINDS]
    assert sum(overlaps) > len(overlaps) / 2


def test_a_few_links_take_many_of_the_failures() -> None:
    lines = lines_of(usual_run("fat-tree:400")[:300])
    failures = Counter((line.a, line.b) for line in lines if line.do == "link-down")
    busiest = sum(count for _, count in failures.most_common(15))  # a hundredth of the links
    assert busiest > 0.3 * failures.total()
    assert len(failures) > 60


def test_a_weight_of_zero_switches_a_kind_off_and_a_large_one_makes_it_common() -> None:
    target = replace(TARGET, fuzz_weights={"drop": 0, "link-down": 0, "host-send": 100})
    kinds = Counter(line.do for line in lines_of(run(1, generate("ring:8"), target)))
    assert kinds["drop"] == kinds["link-down"] == 0
    assert kinds["host-send"] > 2 * kinds["switch-down"]


def test_weights_that_leave_nothing_to_do_are_refused() -> None:
    weights = {kind: float(kind in ("hold", "link-down")) for kind in map(str, FAULT_KINDS)}
    with pytest.raises(BadInputError, match="no fault"):
        Fuzzer(1, generate("ring:1"), replace(TARGET, fuzz_weights=weights))


def test_it_aims_only_at_what_the_controller_has_done() -> None:
    lines = lines_of(usual_run("ring:8"))
    holds = [line.selector for line in lines if line.do == "hold" and line.selector]
    assert {hold.type for hold in holds} == {"PORT_STATUS", "FLOW_MOD", "PACKET_IN", None}
    assert {hold.contains for hold in holds} >= {"commit", "vote"}
    assert any(line.after and line.after.state == "leader" for line in lines)
    unaimed = lines_of(run(1, generate("ring:8"), mute=True))
    assert not any(line.selector or line.within_s not in (None, TIME_TO_HEAR_S) for line in unaimed)


def test_a_missed_aim_costs_little_more_than_the_reaction_takes() -> None:
    aimed = [line for line in lines_of(usual_run("ring:8")) if line.after and line.after.type]
    assert all(line.within_s for line in aimed)
    assert max(line.within_s or 0 for line in aimed if line.within_s != TIME_TO_HEAR_S) < 0.01


def test_no_packet_in_and_no_piece_of_an_unframed_stream_is_dropped() -> None:
    lines = lines_of(run(1, generate("ring:8"), replace(TARGET, peers=Peers("opaque"))))
    dropped = {line.selector.type for line in lines if line.do == "drop" and line.selector}
    assert dropped == {"PORT_STATUS", "FLOW_MOD"}


def test_drops_pile_up_only_as_far_as_the_target_allows() -> None:
    target = replace(TARGET, fuzz_weights={"drop": 1000})
    drops = [
        sum(line.do == "drop" for line in burst) for burst in run(1, generate("ring:8"), target)
    ]
    assert max(drops) == 4  # two pieces of news, each of which may travel two ways
    harsh = run(1, generate("ring:8"), replace(target, fuzz_drops_per_burst=50), count=200)
    assert max(sum(line.do == "drop" for line in burst) for burst in harsh) > 20


@pytest.mark.parametrize("replicas", [1, 3])
@pytest.mark.parametrize("spec", ["mesh:2", "ring:8", "fat-tree:100"])
def test_a_moved_hosts_announcement_is_never_put_at_risk(spec: str, replicas: int) -> None:
    places = {host.name: (host.switch, host.port) for host in generate(spec).hosts}
    unheard: dict[str | None, int] = {}
    unusable: set[tuple[int, int]] = set(places.values())
    trapped: set[str | None] = set()
    replicas_were_disturbed, moves = False, 0
    for line, outages in with_outages(usual_run(spec, replicas)):
        if line.do == "settle":
            unheard, unusable, replicas_were_disturbed = {}, set(places.values()), False
            trapped.clear()
        elif line.selector:
            trapped.add(line.selector.type)
        elif line.after and line.within_s == TIME_TO_HEAR_S and line.after.type == "FLOW_MOD":
            assert list(unheard.values()) == [line.after.switch]
            assert trapped <= {"FLOW_MOD"}
            unheard = {}
        if FAILURE_OF.get(line.do, line.do) in REPLICA_FAULTS:
            assert not unheard
            replicas_were_disturbed = True
        elif line.do in ("switch-down", "channel-down"):
            assert line.switch not in unheard.values()
        elif line.do == "host-move":
            assert line.host and line.switch and line.port
            assert line.host not in unheard and not replicas_were_disturbed
            assert (line.switch, line.port) not in unusable
            assert all(outage[1] != line.switch for outage in outages)
            places[line.host] = (line.switch, line.port)
            unusable.add(places[line.host])
            unheard[line.host] = line.switch
            moves += 1
    assert moves > 20
