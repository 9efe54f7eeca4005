"""The fuzzer's choices, against a make-believe controller that always answers in the same way."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from itertools import combinations
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from winnow.diagnosis.record import Diagnosis
from winnow.fuzz.fuzzer import Fuzzer
from winnow.fuzz.knowledge import Knowledge
from winnow.protocols.openflow import TYPE_NUMBERS
from winnow.trace.errors import BadInputError
from winnow.trace.events import Fate, Input, Message, Record, Settle, StateChange
from winnow.trace.scenarios.kinds import FAILURE_OF, FAULT_KINDS, RECOVERY_OF, plain_kind_of
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.scenarios.scenario import format_line, load_scenario
from winnow.trace.targets.declaration_checks import declaration_of
from winnow.trace.targets.declarations import DeclaredInput
from winnow.trace.targets.processes import ProcessSpec
from winnow.trace.targets.target import Peers, StatePattern, Target
from winnow.trace.targets.upgrades import upgraded_from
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
REPLICA_FAULTS = (
    "controller-crash",
    "controller-stop",
    "controller-pause",
    "partition",
    "disk-full",
)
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
            None if line.a else line.switch,  # a link is known by its ends, wherever it is moved
            line.a,
            line.b,
            line.alias or line.replica,
            line.name,
            line.host,
            line.to,
            line.arguments,
            None if line.a else (line.port, line.process, line.peer, line.way, line.channel),
        )
        if line.selector is None and line.do in RECOVERY_OF:
            outages.add((plain_kind_of(line), *subject))
        elif line.selector is None and line.do in FAILURE_OF:
            outages.remove((FAILURE_OF[line.do], *subject))


def test_the_seed_and_the_controllers_answers_fix_the_inputs() -> None:
    ring = generate("ring:8")
    assert run(1, ring, count=200) == run(1, ring, count=200) != run(2, ring, count=200)


@pytest.mark.parametrize("replicas", [1, 2, 3, 5])
@pytest.mark.parametrize("spec", ["ring:1,hosts=0", "mesh:2", "ring:8", "fat-tree:100"])
def test_the_fuzzers_lines_are_a_valid_scenario_on_any_network(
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
    asked_for = dict.fromkeys(("controller-wipe", "link-silent", "link-lossy", "link-move"), 1.0)
    target = upgraded_from(TARGET, replace(DECLARING, fuzz_weights=asked_for))
    bursts = run(1, generate("fat-tree:100"), target)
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


def test_the_fuzzer_aims_only_at_what_the_controller_has_done() -> None:
    lines = lines_of(usual_run("ring:8"))
    holds = [line.selector for line in lines if line.do == "hold" and line.selector]
    assert {hold.type for hold in holds} == {"PORT_STATUS", "FLOW_MOD", "PACKET_IN", None}
    assert {hold.contains for hold in holds} >= {"commit", "vote"}
    assert any(line.after and line.after.state == "leader" for line in lines)
    unaimed = lines_of(run(1, generate("ring:8"), answer=lambda *_: ()))
    assert not any(line.selector or line.within_s not in (None, TIME_TO_HEAR_S) for line in unaimed)


def _after_failures(times: int, **mistake: Any) -> Knowledge:
    knowledge = Knowledge()
    fuzzer = Fuzzer(1, generate("ring:8"), TARGET, knowledge)
    for _ in range(times):
        fuzzer.learn_of_failure(Diagnosis("blackhole", "dead-link", **mistake))
    return knowledge


def _has_a_link_fail_in_a_takeover(burst: Burst) -> bool:
    at_master = {line.do for line in burst if line.replica in ("master", 0)}
    return any(line.do == "link-down" for line in burst) and not at_master.isdisjoint(
        REPLICA_FAULTS
    )


IN_A_TAKEOVER: dict[str, Any] = {"news": "link-down", "circumstances": ("takeover",)}
TAKEOVERS = replace(TARGET, fuzz_weights=dict.fromkeys(REPLICA_FAULTS, 10))


def test_the_fuzzer_avoids_every_road_to_a_known_mistake_and_still_does_their_parts() -> None:
    usual = run(1, generate("ring:8"), TAKEOVERS)
    knowledge = _after_failures(3000, **IN_A_TAKEOVER)
    steered = run(1, generate("ring:8"), TAKEOVERS, knowledge=knowledge)
    times = [sum(map(_has_a_link_fail_in_a_takeover, bursts)) for bursts in (usual, steered)]
    assert times[0] > 10 * max(times[1], 1)
    kinds = Counter(str(line.do) for line in lines_of(steered) if line.replica in (None, "master"))
    assert all(kinds[kind] > 50 for kind in ("link-down", *REPLICA_FAULTS))


def test_a_mistake_that_seldom_comes_of_its_recipe_hides_little_behind_it() -> None:
    knowledge = _after_failures(3000, **IN_A_TAKEOVER)
    knowledge.bursts_with = dict.fromkeys(knowledge.failures_with, 1_000_000)
    usual = run(1, generate("ring:8"), TAKEOVERS)
    steered = run(1, generate("ring:8"), TAKEOVERS, knowledge=knowledge)
    times = [sum(map(_has_a_link_fail_in_a_takeover, bursts)) for bursts in (usual, steered)]
    assert times[1] > times[0] / 2


def test_the_fuzzer_steers_round_a_count_that_builds_up_over_a_whole_run() -> None:
    knowledge = _after_failures(20_000, news="host-move", repeats=10)
    lines = lines_of(run(1, generate("ring:8"), knowledge=knowledge))
    assert set(Counter(line.host for line in lines if line.do == "host-move").values()) == {7}


def test_a_failure_counts_for_each_known_recipe_that_is_a_part_of_its_own() -> None:
    knowledge = _after_failures(1, **IN_A_TAKEOVER)
    noisy = Diagnosis("blackhole", "", news="link-down", circumstances=("takeover", "write-lost"))
    Fuzzer(1, generate("ring:8"), TARGET, knowledge).learn_of_failure(noisy)
    assert {len(recipe): times for recipe, times in knowledge.failures_with.items()} == {2: 2, 3: 1}


def test_the_fuzzer_swaps_messages_that_usually_come_in_one_order() -> None:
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
        elif plain_kind_of(line) in ("switch-down", "channel-down"):
            assert line.switch not in unheard.values()
        elif line.do == "host-move":
            assert line.host and line.switch and line.port
            # Only two announcements through one switch are sure to be read in their order.
            assert unheard.get(line.host, line.switch) == line.switch
            assert not replicas_were_disturbed
            assert (line.switch, line.port) not in unusable
            assert all(it[1] != line.switch for it in outages if it[0] != "switch-reorder")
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


def test_a_fault_of_a_stores_process_is_aimed_at_the_stores_leader() -> None:
    processes = (ProcessSpec("store", ("store",)), ProcessSpec("controller", ("run",)))
    states = (StatePattern("store-leader", "elected", "store", is_role=True),)
    target = replace(TAKEOVERS, command=(), processes=processes, states=states)
    fuzzer = Fuzzer(1, generate("ring:8"), target)
    lines = (line for _ in range(1500) for line in fuzzer.next_burst())
    aims = {(line.process, line.replica) for line in lines if line.do == "controller-crash"}
    assert aims >= {("store", "store-leader"), (None, "store-leader"), ("controller", "master")}
    assert aims.isdisjoint({("store", "master"), ("controller", "store-leader")})


def test_now_and_then_a_link_stays_down_for_many_times_grace_but_a_replica_never_does() -> None:
    since: dict[tuple[object, ...], int] = {}
    longest_s: Counter[object] = Counter()
    for second, burst in enumerate(usual_run("ring:8")):
        for line in burst:
            subject = (
                FAILURE_OF.get(line.do) or plain_kind_of(line),
                line.a,
                line.b,
                line.alias or line.replica,
            )
            if line.do in ("link-up", "controller-start"):
                longest_s[line.do] = max(longest_s[line.do], second - since[subject])
            since[subject] = second
    assert longest_s["link-up"] > 12 * TARGET.check.grace_s > longest_s["controller-start"]


def test_a_move_whose_replication_was_dropped_gets_time_to_spread_before_the_next_fault() -> None:
    def answer(line: Line, time_us: int) -> Iterator[Record]:
        yield Message(time_us + 1000, ~0, ~1, b'{"type": "moved"}', -1, Fate.DELIVERED)

    bursts = run(1, generate("ring:8"), count=600, answer=answer)
    risky = [burst for burst in bursts if {"drop", "host-move"} <= {line.do for line in burst}]
    assert risky and all(burst[-1].wait_s >= TARGET.check.grace_s / 2 for burst in risky)


def test_nothing_stays_held_while_a_move_gets_time_to_spread() -> None:
    def answer(line: Line, time_us: int) -> Iterator[Record]:
        yield Message(time_us + 1000, ~0, ~1, b'{"type": "moved"}', -1, Fate.DELIVERED)

    bursts = run(1, generate("ring:8"), count=3000, answer=answer)
    kinds = ([line.do for line in burst] for burst in bursts)
    risky = [each for each in kinds if {"drop", "host-move"} <= {*each}]
    held = [each for each in risky if each.count("hold") > each[:-2].count("release")]
    assert held and all(each[-2:] == ["release", "settle"] for each in held)
