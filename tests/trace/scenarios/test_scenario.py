import json
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from winnow.trace.errors import BadInputError
from winnow.trace.scenarios.lines import ACTIONS, Line, Selector
from winnow.trace.scenarios.scenario import format_line, load_scenario
from winnow.trace.topologies.generators import generate
from winnow.trace.words import describe_line

RING = generate("ring:8")

IN_WORDS = {
    '{"do": "link-down", "a": 2, "b": 1, "id": "cause"}': "link 2-1 goes down",
    '{"do": "link-up", "a": 1, "b": 2, "wait": 0.5}': "link 1-2 comes up, after 0.5 s",
    '{"do": "switch-down", "switch": 3}': "switch 3 goes down",
    '{"do": "switch-up", "switch": 3, "after": {}}': "switch 3 comes up, after a message",
    '{"do": "controller-crash", "replica": "master", "as": "old"}': 'the master ("old") is killed',
    '{"do": "controller-start", "replica": "old", "after": {"state": "leader"}}': (
        'replica "old" starts, after a change of "leader"'
    ),
    '{"do": "controller-stop", "replica": 0}': "replica 0 is told to stop",
    '{"do": "controller-upgrade", "replica": 0}': (
        "replica 0 is stopped, and starts as the new build"
    ),
    '{"do": "disk-full", "replica": 0}': "the disk of replica 0 is full",
    '{"do": "disk-free", "replica": 0}': "the disk of replica 0 has room again",
    '{"do": "clock-jump", "replica": 0, "by": -2}': "the time of day of replica 0 jumps 2 s back",
    '{"do": "clock-restore", "replica": 0}': "the time of day of replica 0 is set right",
    '{"do": "link-silent", "a": 1, "b": 2, "a_port": 1, "way": "in"}': (
        "link 1-2 at port 1:1 loses the frames from switch 2, and its ports stay up"
    ),
    '{"do": "link-lossy", "a": 1, "b": 2, "percent": 20}': "link 1-2 loses 20% of all frames",
    '{"do": "link-move", "a": 3, "b": 4, "switch": 2, "port": 4}': (
        "link 3-4 is unplugged from switch 4, and plugged into port 2:4"
    ),
    '{"do": "switch-power-loss", "switch": 3}': (
        "switch 3 loses power, and its connections stay open"
    ),
    '{"do": "switch-reorder", "switch": 3}': (
        "switch 3 begins to carry out flow-mods backwards between barriers"
    ),
    '{"do": "switch-in-order", "switch": 3}': "switch 3 keeps the order of flow-mods again",
    '{"do": "controller-pause", "replica": "backup"}': "a backup is paused",
    '{"do": "controller-resume", "replica": 0}': "replica 0 resumes",
    '{"do": "partition", "replica": 1, "after": {"type": "ERROR"}, "within": 0.1}': (
        "replica 1 is cut off from its peers, after an ERROR"
    ),
    '{"do": "heal", "replica": 1}': "replica 1 rejoins its peers",
    '{"do": "channel-down", "switch": 1, "replica": 2}': (
        "the channel between switch 1 and replica 2 goes down"
    ),
    '{"do": "channel-up", "switch": 1, "replica": 2}': (
        "the channel between switch 1 and replica 2 comes up"
    ),
    '{"do": "drop", "from": 0, "to": "old", "contains": "commit"}': (
        'the next peer message from replica 0 to replica "old" containing "commit" is dropped'
    ),
    '{"do": "hold", "switch": 7, "direction": "to-switch", "type": "FLOW_MOD", "replica": 0}': (
        "the next FLOW_MOD from replica 0 to switch 7 is held"
    ),
    '{"do": "port-down", "switch": 2, "port": 3}': "edge port 2:3 goes down",
    '{"do": "port-up", "switch": 2, "port": 3}': "edge port 2:3 comes up",
    '{"do": "controller-wipe", "replica": 1, "process": "etcd"}': (
        "process etcd of replica 1 restarts with an empty state folder"
    ),
    '{"do": "partition", "replica": 0, "peer": "old", "way": "out", "channel": "raft"}': (
        'replica 0 is cut off from replica "old" (only what it sends on channel "raft")'
    ),
    '{"do": "channel-reset", "replica": 0, "peer": 0}': (
        "replica 0 loses its connections to its own processes"
    ),
    '{"do": "channel-slow", "switch": 1, "replica": 0, "delay": 0.2}': (
        "messages take 0.2 s between replica 0 and switch 1"
    ),
    '{"do": "channel-restore", "replica": 0}': (
        "messages are fast again between replica 0 and its peers"
    ),
    '{"do": "hold", "channel": "store"}': "the next store message is held",
    '{"do": "release"}': "any held message is released",
    '{"do": "host-move", "host": "h1", "switch": 2, "port": 4}': "host h1 moves to port 2:4",
    '{"do": "host-send", "host": "h1", "to": "h2"}': "host h1 sends a frame to h2",
    '{"do": "run", "replica": 0, "command": ["touch", "{state_dir}/x"]}': (
        "replica 0 runs touch '{state_dir}/x'"
    ),
    '{"do": "apply", "name": "deny", "host": "h1", "with": {"service": "23"}}': (
        '"deny" (host h1, service 23) is applied'
    ),
    '{"do": "undo", "name": "leave", "replica": 1}': '"leave" at replica 1 is undone',
    '{"do": "invoke", "name": "compact"}': '"compact" is run',
    '{"do": "settle", "wait": 1, "after": {"switch": 1, "direction": "to-controller"}}': (
        "the network settles, after 1 s and a message from switch 1"
    ),
}


def load(folder: Path, *texts: str) -> list[Line]:
    (folder / "inputs.jsonl").write_text("\n".join(texts))
    return load_scenario(folder / "inputs.jsonl", RING, replicas=3, states=["leader"])


def test_every_kind_of_line_is_written_back_as_it_was_read(tmp_path: Path) -> None:
    lines = load(tmp_path, *IN_WORDS)
    assert {line.do for line in lines} == set(ACTIONS)
    assert [json.loads(format_line(line)) for line in lines] == list(map(json.loads, IN_WORDS))


def test_every_kind_of_line_can_be_said_in_words(tmp_path: Path) -> None:
    assert list(map(describe_line, load(tmp_path, *IN_WORDS))) == list(IN_WORDS.values())


def test_a_selector_keeps_all_of_its_lines_fields(tmp_path: Path) -> None:
    lines = load(tmp_path, "# a comment", "", '{"do": "hold", "switch": 1, "replica": 0}')
    assert lines == [Line("hold", selector=Selector(switch=1, replica=0))]


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        (
            '{"do": "link-down", "a": 7, "b": 3}',
            "there is no link between switches 7 and 3 (switch 7 is linked to 6 and 8)",
        ),
        ('{"do": "link-down", "a": 7, "b": 90}', "no link between switches 7 and 90"),
        ('{"do": "link-down", "a": 7}', 'the key "b" is missing'),
        ('{"do": "link_down"}', 'did you mean "link-down"'),
        ('{"a": 1}', '"do" must name an input'),
        ('{"do": "switch-down", "switch": 9}', "there is no switch 9"),
        ('{"do": "switch-down", "switch": "1"}', "must be a whole number"),
        ('{"do": "switch-down", "swich": 1}', 'did you mean "switch"'),
        ('{"do": "heal", "replica": 3}', "the target has 0, 1 and 2"),
        ('{"do": "heal", "replica": "old"}', 'no replica is called "old"'),
        ('{"do": "heal", "replica": 0, "as": "master"}', "already has a meaning"),
        ('{"do": "settle", "as": "old"}', 'no replica for "as"'),
        ('{"do": "host-send", "host": "h1", "to": "h99"}', 'there is no host "h99"'),
        ('{"do": "host-move", "host": "h1", "switch": 2, "port": 1}', "it has 3 and 4"),
        ('{"do": "drop", "type": "OFPT_FLOW_MOD"}', 'did you mean "FLOW_MOD"'),
        ('{"do": "drop", "direction": "to_switch"}', 'did you mean "to-switch"'),
        ('{"do": "drop", "switch": 1, "from": 0}', "can match nothing"),
        ('{"do": "settle", "after": {"state": "leeder"}}', 'did you mean "leader"'),
        ('{"do": "settle", "after": {"typ": "ERROR"}}', 'did you mean "type"'),
        ('{"do": "settle", "wait": -1}', "0 or more"),
        ('{"do": "run", "replica": 0, "command": ["{nope}"]}', "unknown placeholder"),
        ('{"do": "settle"', "this is not JSON"),
        ("[1]", "not a JSON object"),
    ],
)
def test_a_mistake_gets_its_line_and_a_remedy(tmp_path: Path, text: str, complaint: str) -> None:
    with pytest.raises(BadInputError) as caught:
        load(tmp_path, '{"do": "settle"}', "", text)
    assert str(caught.value).startswith(f"{tmp_path}/inputs.jsonl:3: ")
    assert complaint in str(caught.value)


KEYS = st.sampled_from(sorted({key for text in IN_WORDS for key in json.loads(text)}))
VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(max_size=5),
    lambda inner: st.lists(inner, max_size=2) | st.dictionaries(KEYS, inner, max_size=2),
    max_leaves=4,
)


@settings(max_examples=400, deadline=None)
@given(st.sampled_from(list(IN_WORDS)), KEYS, VALUES)
def test_any_value_gives_a_line_or_bad_input(
    tmp_path_factory: pytest.TempPathFactory, text: str, key: str, value: object
) -> None:
    folder = tmp_path_factory.getbasetemp()
    try:
        (line,) = load(folder, json.dumps(json.loads(text) | {key: value}))
    except BadInputError:
        return
    assert load(folder, format_line(line)) == [line]


def test_a_scenario_may_start_a_host_at_another_free_edge_port(tmp_path: Path) -> None:
    first, second = RING.hosts[:2]
    spare, path = RING.spare_ports[-1], tmp_path / "scenario.jsonl"

    def opening(switch: int, port: int) -> Line:
        start = {"host": first.name, "switch": switch, "port": port}
        path.write_text(json.dumps({"do": "settle", "starts": [start]}))
        return load_scenario(path, RING, 3)[0]

    line = opening(spare.switch, spare.port)
    assert format_line(line) == path.read_text()
    moved = line.network_of(RING).hosts[0]
    assert (moved.switch, moved.port) == (spare.switch, spare.port)
    with pytest.raises(BadInputError, match="two hosts would start at port"):
        opening(second.switch, second.port)
    with pytest.raises(BadInputError, match="is no edge port"):
        opening(spare.switch, 99)
