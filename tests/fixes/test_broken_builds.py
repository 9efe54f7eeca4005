"""A build that breaks in another way, hangs or does no work is not called fixed."""

import json
from pathlib import Path

from tests.fixes.scripted import DOWN, assert_not_fixed, build, minimized, record


def test_a_build_that_always_dies_of_another_bug_first_is_not_fixed(tmp_path: Path) -> None:
    """The old build has that other bug in half of its runs. The line with the first bug is kept."""
    other = "crash('KeyError: unknown link')"
    old = build(tmp_path / "old", f"if not every_other_time():\n    {other}\ncrash()")
    new = build(tmp_path / "new", f"{other}\ncrash()")
    assert_not_fixed(record(old, DOWN), new, "the new build crashed in every replay")


def test_a_build_that_still_leaks_to_all_tenants_but_one_is_not_fixed(tmp_path: Path) -> None:
    """One flow entry leaks to three hosts, which Winnow takes for three causes.

    Kestrel's `leaked-grant` ends in that way too.
    """
    leak = """
        outputs = b"".join(struct.pack("!HHIH6x", 0, 16, out, 0) for out in PORTS)
        entry = struct.pack("!QQBBHHHIIIH2xHH4x", 0, 0, 0, 0, 0, 0, 1, *[2**32 - 1] * 3, 0, 1, 4)
        send(switch, 14, entry + struct.pack("!HH4x", 4, 8 + len(outputs)) + outputs)
    """
    hosts = [
        {"name": f"h{n}", "mac": f"02:00:00:00:00:0{n}", "ip": f"10.0.0.{n}", "tenant": f"t{n}"}
        | {"switch": 1, "port": 1 + n}
        for n in (1, 2, 3, 4)
    ]
    links = [{"a": 1, "a_port": 1, "b": 2, "b_port": 1}]
    topology = tmp_path / "topology.json"
    topology.write_text(json.dumps({"switches": [1, 2], "links": links, "hosts": hosts}))
    old = build(tmp_path / "old", leak.replace("PORTS", "(3, 4, 5)"), invariant="isolation")
    new = build(tmp_path / "new", leak.replace("PORTS", "(4, 5)"), invariant="isolation")
    result = minimized(record(old, DOWN, topology=topology))
    assert_not_fixed(result, new, "the new build broke isolation in every replay")


def test_a_build_that_has_the_same_crash_two_seconds_later_is_not_fixed(tmp_path: Path) -> None:
    """The work has moved to a timer, and so into a function of another name."""
    program = """
        def NAME():
            return {}[3]
        await asyncio.sleep(DELAY)
        try:
            NAME()
        except KeyError:
            import traceback
            traceback.print_exc()
            os._exit(1)
    """
    old = build(tmp_path / "old", program.replace("NAME", "reroute").replace("DELAY", "0"))
    new = build(tmp_path / "new", program.replace("NAME", "reroute_later").replace("DELAY", "2"))
    assert_not_fixed(record(old, DOWN), new, "the new build dies of the same input and KeyError")


def test_a_build_that_spins_for_ever_whenever_the_old_one_crashed_is_not_fixed(
    tmp_path: Path,
) -> None:
    old = build(tmp_path / "old", "if every_other_time():\n    crash()", grace=0.2)
    new = build(tmp_path / "new", "if every_other_time():\n    while True: pass", grace=0.2)
    assert_not_fixed(record(old, DOWN), new, "the new build spun for ever in half of its replays")


def test_a_build_that_once_keeps_an_invariant_from_being_run_is_not_fixed(tmp_path: Path) -> None:
    """The command calls a missing program just when it has something to complain of."""
    script = "test ! -e harm || no-such-program"
    tables = f'[[invariant]]\nname = "own"\ncommand = ["sh", "-c", "{script}"]'
    once = "if not os.path.exists(coin := os.environ['COIN']): open(coin, 'w'), open('harm', 'w')"
    old = build(tmp_path / "old", "crash()", tables=tables)
    new = build(tmp_path / "new", once, tables=tables)
    assert_not_fixed(record(old, DOWN), new, "the new build did harm that could not be judged")


def test_a_build_that_has_the_very_same_crash_in_half_of_its_starts_is_not_fixed(
    tmp_path: Path,
) -> None:
    start = """
        while not switches:
            await asyncio.sleep(0.001)
        await asyncio.sleep(0.03)
        if every_other_time():
            crash()
    """
    old = build(tmp_path / "old", "crash()", grace=1)
    new = build(tmp_path / "new", "pass", start, grace=1)
    assert_not_fixed(record(old, DOWN), new, "the new build had the recorded crash half the time")


def test_a_build_that_deadlocks_where_the_old_one_crashed_is_not_fixed(tmp_path: Path) -> None:
    deadlock = "import threading\nlock = threading.Lock()\nlock.acquire()\nlock.acquire()"
    old, new = build(tmp_path / "old", "crash()"), build(tmp_path / "new", deadlock)
    assert_not_fixed(record(old, DOWN), new, "the new build deadlocked in every replay")


def test_a_build_whose_replica_never_comes_back_has_not_fixed_a_bug_of_its_return(
    tmp_path: Path,
) -> None:
    """A replica that restarts takes a switch and drops it. In the new build it hangs before."""
    start = """
        if os.environ["LIFE"] == "second":
            while not switches:
                await asyncio.sleep(0.01)
            for role in (MASTER, SLAVE):
                ask_for_role(switches[min(switches)], role)
    """
    note_the_life = """
        mark = os.environ["STATE"] + "/has-lived"
        os.environ["LIFE"] = "second" if os.path.exists(mark) else "first"
        open(mark, "w").close()
    """
    hang = "    if os.environ['LIFE'] == 'second':\n            time.sleep(10**6)"
    shared = {"replicas": 3, "env": 'STATE = "{state_dir}"', "tables": "startup = 5"}
    old = build(tmp_path / "old", "pass", start, load=note_the_life, **shared)
    new = build(tmp_path / "new", "pass", start, load=note_the_life + hang, **shared)
    kill, restart = ({"do": f"controller-{do}", "replica": 1} for do in ("crash", "start"))
    result = minimized(record(old, kill, {"do": "settle"}, restart))
    assert_not_fixed(result, new, "the restarted replica never listened again")


def test_a_build_that_forwards_no_frame_at_all_has_not_fixed_a_black_hole(tmp_path: Path) -> None:
    """A port status turns each route into a drop. The new build writes no route to begin with.

    Its frames all go to the controller, which ignores them, and that counts as no black hole.
    """
    load = """
        global write, routes
        routes = ROUTES
        def write(priority, ports):
            outputs = b"".join(struct.pack("!HHIH6x", 0, 16, out, 0xFFFF) for out in ports)
            fields = 0, 0, 0, 0, 0, 0, priority, *[2**32 - 1] * 3, 0, 1, 4, 4, 8 + len(outputs)
            send(switches[1], 14, struct.pack("!QQBBHHHIIIH2xHH4xHH4x", *fields) + outputs)
    """
    start = """
        while 1 not in switches:
            await asyncio.sleep(0.001)
        write(0, [0xFFFFFFFD])
        for priority in routes:
            write(priority, [2, 3])
    """
    react = "for priority in routes:\n    write(priority, [])"
    hosts = [
        {"name": f"h{n}", "mac": f"02:00:00:00:00:0{n}", "ip": f"10.0.0.{n}", "switch": 1}
        | {"port": 1 + n}
        for n in (1, 2)
    ]
    links = [{"a": 1, "a_port": 1, "b": 2, "b_port": 1}]
    topology = tmp_path / "topology.json"
    topology.write_text(json.dumps({"switches": [1, 2], "links": links, "hosts": hosts}))
    old, new = (
        build(tmp_path / name, react, start, load.replace("ROUTES", routes), invariant="blackhole")
        for name, routes in (("old", "[100]"), ("new", "[]"))
    )
    trace = record(old, DOWN, topology=topology)
    assert_not_fixed(trace, new, "the new build never delivers a frame")
