"""The fuzzer's choices, against a make-believe controller that always answers in the same way."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from itertools import combinations
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from winnow.fuzz.fuzzer import Fuzzer
from winnow.fuzz.knowledge import Knowledge
from winnow.fuzz.steering import Trigger, TriggerInput
from winnow.trace.errors import BadInputError
from winnow.trace.events import Fate, Input, Message, Record, Settle, StateChange
from winnow.trace.scenarios.kinds import FAULT_KINDS, RECOVERY_OF
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.scenarios.openflow_types import TYPE_NUMBERS
from winnow.trace.scenarios.scenario import format_line, load_scenario
from winnow.trace.targets.declaration_checks import declaration_of
from winnow.trace.targets.declarations import DeclaredInput
from winnow.trace.targets.target import Peers, Target
from winnow.trace.topologies.generators import generate
from winnow.trace.topologies.topology import Topology

INPUTS = (
    DeclaredInput(
        "deny", ("deny", "{host}", "{to}", "{service}"), ("allow",), {"service": (22, 23)}
    ),
    DeclaredInput("leave", ("leave",), ("join",), on="replica"),
    DeclaredInput("compact", ("compact",)),
)
TARGET = Target("example", ("run",), replicas=3, peers=Peers("lines"), fuzz_commands=(("reload",),))
DECLARING = replace(TARGET, inputs=INPUTS)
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
        yield replace(message(~0, ~1, b'{"type": "commit"}'), time_us=time_us + 1500)
        yield message(~0, line.a, header("FLOW_MOD"))
    elif line.do == "host-move" and line.switch is not None:
        yield message(line.switch, ~0, header("PACKET_IN"))
    elif line.do in REPLICA_FAULTS:
        yield message(~1, ~2, b'{"type": "vote"}')
        yield StateChange(time_us + 100_000, 1, "leader", (), -1)


def run(
    seed: int,
    topology: Topology,
    target: Target = TARGET,
    count: int = 1500,
    answer: Callable[[Line, int], Iterable[Record]] = answers_to,
    **how: Any,
) -> list[Burst]:
    fuzzer = Fuzzer(seed, topology, target, **how)
    bursts: list[Burst] = []
    for number in range(count):
        bursts.append(fuzzer.next_burst())
        seen: list[Record] = []
        time_us = number * 1_000_000
        for line in bursts[-1][:-1]:
            time_us += 5000
            numbered = replace(line, replica=0) if line.replica == "master" else line
            seen.append(Input(time_us, 0, numbered, master=0, changed=True))
            seen += answer(line, time_us)
        fuzzer.learn([*seen, Settle(time_us + 200_000, SETTLE, time_us, master=0)])
    return bursts


@cache
def usual_run(spec: str, replicas: int = 3) -> list[Burst]:
    return run(1, generate(spec), replace(DECLARING, replicas=replicas))


def lines_of(bursts: list[Burst]) -> list[Line]:
    return [line for burst in bursts for line in burst]


def with_outages(bursts: list[Burst]) -> Iterator[tuple[Line, set[tuple[object, ...]]]]:
    """Each line, and the failures that are in force as it goes in."""
    outages: set[tuple[object, ...]] = set()
    for line in lines_of(bursts):
        yield line, outages
        subject = (
            line.switch,
            line.a,
            line.b,
            line.alias or line.replica,
            line.name,
            line.host,
            line.to,
            line.arguments,
            *(line.port, line.process, line.peer, line.way, line.channel),
        )
        if line.selector is None and line.do in RECOVERY_OF:
            outages.add((line.do, *subject))
        elif line.selector is None and line.do in FAILURE_OF:
            outages.remove((FAILURE_OF[line.do], *subject))


def test_the_seed_and_the_controllers_answers_fix_the_inputs() -> None:
    ring = generate("ring:8")
    assert run(1, ring, count=200) == run(1, ring, count=200) != run(2, ring, count=200)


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
            assert not (kinds["channel-down"] or kinds["channel-slow"])
            assert 2 * sum(kinds[kind] for kind in REPLICA_FAULTS) < replicas


def test_a_targets_own_inputs_are_drawn_as_declared_also_with_no_switches() -> None:
    for topology, names in ((generate("ring:8"), 3), (Topology(()), 2)):
        lines = [line for line in lines_of(run(1, topology, DECLARING, count=400)) if line.name]
        assert len({declaration_of(line, DECLARING).name for line in lines}) == names


def test_every_kind_of_fault_comes_and_most_overlap_with_another() -> None:
    bursts = run(
        1, generate("fat-tree:100"), replace(DECLARING, fuzz_weights={"controller-wipe": 1})
    )
    assert {line.do for line in lines_of(bursts)} >= {*FAULT_KINDS, *RECOVERY_OF.values()}
    overlaps = [bool(outages) for line, outages in with_outages(bursts) if line.do in FAULT_KINDS]
    assert sum(overlaps) > len(overlaps) / 2


def test_links_fail_on_the_routes_that_the_tables_give() -> None:
    topology = generate("leaf-spine:400")
    leaves = {host.name: host.switch for host in topology.hosts}
    fuzzer = Fuzzer(1, topology, replace(TARGET, fuzz_weights={"host-move": 0}))
    fuzzer.find_route = lambda sender, addressee: (leaves[sender], 3, leaves[addressee])
    lines = [line for _ in range(600) for line in fuzzer.next_burst() if line.do == "link-down"]
    in_use = [line for line in lines if line.a == 3 and line.b in leaves.values()]
    assert len(lines) > len(in_use) > len(lines) / 2  # the links in use are one in fifty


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
    unaimed = lines_of(run(1, generate("ring:8"), answer=lambda *_: ()))
    assert not any(line.selector or line.within_s not in (None, TIME_TO_HEAR_S) for line in unaimed)


class Lock:
    """Says a new word for each input of a secret series, and starts again at any other."""

    SERIES = ("link-down", "switch-down", "host-send", "channel-down", "switch-down", "link-down")
    WORDS = (b"one", b"two", b"three", b"four", b"five", b"six")

    def __init__(self) -> None:
        self.opened = self._depth = 0

    def answer(self, line: Line, time_us: int) -> Iterator[Record]:
        self._depth = self._depth + 1 if line.do == self.SERIES[self._depth] else 0
        if self._depth:
            data = b'{"type": "%s"}' % self.WORDS[self._depth - 1]
            yield Message(time_us + 1000, ~0, ~1, data, -1, Fate.DELIVERED)
        if self._depth == len(self.SERIES):
            self.opened, self._depth = self.opened + 1, 0


SIMPLE = replace(TARGET, fuzz_weights={"hold": 0, "drop": 0})


def test_feedback_climbs_a_series_that_chance_does_not_and_a_lesson_passes_it_on() -> None:
    blind, learning, taught, knowledge = Lock(), Lock(), Lock(), Knowledge()
    for seed in range(10):  # short runs, as in a night
        run(seed, generate("mesh:6"), SIMPLE, 600, blind.answer, uses_feedback=False)
        run(seed, generate("mesh:6"), SIMPLE, 600, learning.answer, knowledge=knowledge)
    assert learning.opened > 10 * max(blind.opened, 1)
    knowledge = knowledge.faded()
    for seed in range(3):
        run(seed, generate("ring:9"), SIMPLE, 200, taught.answer, knowledge=knowledge)
    assert taught.opened


def test_it_steers_round_a_trigger_and_still_does_its_parts() -> None:
    def triggered(bursts: list[Burst]) -> int:
        return sum(
            earlier.do == "switch-up"
            and line.do == "link-down"
            and earlier.switch in (line.a, line.b)
            for burst in bursts
            for earlier, line in combinations(burst, 2)
        )

    inputs = (TriggerInput("switch-up", near=(0,)), TriggerInput("link-down", ends_burst=True))
    target = replace(TARGET, fuzz_weights={"switch-down": 100, "link-down": 100})
    steered = run(1, generate("ring:8"), target, triggers=[Trigger(inputs, share_let_through=0)])
    assert triggered(steered) == 0
    assert any({"switch-up", "link-down"} <= {line.do for line in burst} for burst in steered)
    assert triggered(run(1, generate("ring:8"), target, triggers=[Trigger(inputs, 1)])) > 3


def test_it_steers_round_a_drop_wherever_in_the_burst_that_is_laid() -> None:
    def triggered(share_let_through: float) -> int:
        inputs = (TriggerInput("drop FLOW_MOD"), TriggerInput("switch-down", ends_burst=True))
        return sum(
            any(line.do == "switch-down" for line in burst)
            for burst in run(
                1, generate("ring:8"), target, triggers=[Trigger(inputs, share_let_through)]
            )
            if any(
                line.do == "drop" and line.selector and line.selector.type == "FLOW_MOD"
                for line in burst
            )
        )

    target = replace(TARGET, fuzz_weights={"switch-down": 100, "link-down": 100, "drop": 30})
    assert triggered(0) == 0 < triggered(1)


def test_it_steers_round_a_count_that_builds_up_over_a_whole_run() -> None:
    moves = tuple(TriggerInput("host-move", tuple(range(4 - at)), (), True) for at in range(5))
    lines = lines_of(run(1, generate("ring:8"), triggers=[Trigger(moves, 0)]))
    assert set(Counter(line.host for line in lines if line.do == "host-move").values()) == {4}


def test_it_swaps_messages_that_usually_come_in_one_order() -> None:
    orders = [order for line in lines_of(usual_run("ring:8")) for order in line.orderings]
    pairs = {
        (order.first.contains, order.then.type) for order in orders if order.first and order.then
    }
    assert ("commit", "PORT_STATUS") in pairs
    assert all(order.within_s and order.within_s < 0.1 for order in orders)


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
    harsh = run(1, generate("ring:8"), replace(target, fuzz_drops_per_burst=50))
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
        elif line.after and line.within_s == TIME_TO_HEAR_S and line.after.type == "FLOW_MOD":
            assert list(unheard.values()) == [line.after.switch]
            assert trapped <= {"FLOW_MOD"}
            unheard = {}
        if line.selector:
            trapped.add(line.selector.type)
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


def test_hosts_move_during_a_failover_if_the_controller_can_find_them() -> None:
    def moves_after_a_crash(target: Target) -> bool:
        bursts = run(1, generate("ring:8"), target)
        pairs = (pair for burst in bursts for pair in combinations(burst, 2))
        return ("controller-crash", "host-move") in {(one.do, later.do) for one, later in pairs}

    assert moves_after_a_crash(replace(TARGET, fuzz_finds_silent_hosts=True))
    assert not moves_after_a_crash(TARGET)
