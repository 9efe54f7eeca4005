"""Describes a replay's timing constraints in words for a person. Replicas go by their roles.

For the race of a link's failure with a switch's handshake:

    link 2-7 goes down after the master's FEATURES_REQUEST to switch 7 is sent
    link 2-7 goes down while the master's request for a port description to switch 7 is still on
    its way
"""

from msgspec.structs import replace

from winnow.replay.graph import END, START, Edge
from winnow.replay.history import Habits
from winnow.replay.plan import PlacedEdge, ReplayPlan
from winnow.testbed.gate.player import Cue
from winnow.trace.scenarios.lines import ALL_PROCESSES, ReplicaName, Selector, role_names
from winnow.trace.scenarios.selecting import renamed_line, renamed_selector
from winnow.trace.targets.processes import PEER_PORT
from winnow.trace.words import describe_ends, describe_line, describe_replica, describe_tag

_SHORTEST_NAMED_S = 0.0002
_ORDINALS = {2: "second", 3: "third"}
_FAMILIAR_NAMES = {
    ("MULTIPART_REQUEST", "port-desc"): "request for a port description",
    ("MULTIPART_REPLY", "port-desc"): "port description",
    ("MULTIPART_REQUEST", "flow"): "request for the flow table",
    ("MULTIPART_REPLY", "flow"): "flow table",
}


def describe_edge(plan: ReplayPlan, placed: PlacedEdge) -> str:
    edge, cue, habits = placed.edge, plan.cues[placed.cue], plan.habits
    line = "the run ends" if edge.line == END else describe_cue(cue, habits)
    if edge.then and edge.then.timers:
        return _describe_election(edge, cue, habits)
    first, then = (
        each and describe_event(each, cue.master, habits) for each in (edge.first, edge.then)
    )
    if first and then:
        return f"once {line}, {first} is delivered before {then}"
    if edge.rule == "late":
        return f"{then} is late: the controller does all else first"
    if then:
        return f"{line} while {then} is still on its way"
    if first and edge.first:
        verb = "" if edge.first.state else " is sent"
        return f"{line} {'just after' if edge.rule == 'aim' else 'after'} {first}{verb}"
    if edge.seconds < _SHORTEST_NAMED_S:
        return f"{line} once the controller has read what came before"
    duration = describe_duration(edge.seconds)
    since = next((each for each in plan.cues if each.number == edge.since), None)
    if edge.since is None or since is None:
        return f"{line} only after a wait of {duration}"
    return f"{line} no sooner than {duration} after {describe_cue(since, habits)}"


def _describe_election(edge: Edge, cue: Cue, habits: Habits) -> str:
    assert edge.then
    since = "at the start" if edge.line == START else f"after {describe_cue(cue, habits)}"
    duration = describe_duration(edge.seconds)
    if edge.first is None or edge.first.replica is None:
        return f"for {duration} {since}, no {edge.then.timers} begins an election"
    if edge.then.timers == ALL_PROCESSES:
        return f"{since}, it reaches a switch within {duration} by the controller's clocks"
    winner = edge.first.replica if edge.line == START else _named(edge.first.replica, cue, habits)
    elected = f"{describe_replica(winner)}'s {edge.then.timers}"
    return f"{since}, {elected} is elected: its timer fires first"


def describe_cue(cue: Cue, habits: Habits) -> str:
    line = replace(cue.line, wait_s=0.0, after=None, orderings=())
    return describe_line(renamed_line(line, lambda each: _named(each, cue, habits)))


def _named(replica: ReplicaName, cue: Cue, habits: Habits) -> ReplicaName:
    """Returns the name by which a report calls a replica: its role, such as "master" or "backup".

    If the input is aimed at a data store, that is its role in the store.
    """
    if cue.role is None:
        return _role(replica, cue.master, habits)
    holder, backup, _ = role_names(cue.role)
    return holder if replica == cue.leaders[cue.role] else backup


def describe_event(fingerprint: Selector, master: int | None, habits: Habits) -> str:
    """Describes a kind of event in words, such as: the master's second "update" message."""
    named = renamed_selector(fingerprint, lambda each: _role(each, master, habits))
    nth = f"{_ORDINALS.get(named.nth, f'{named.nth}th')} " if named.nth else ""
    replica = None if named.replica is None else describe_replica(named.replica)
    if named.state:
        return f'{replica or "a replica"} logs a {nth}change of "{named.state}"'
    if named.type is None:
        return _message(f"{nth}{_peer_noun(named)}", *describe_ends(named))
    noun = f"{named.type} ({named.subtype})" if named.subtype else named.type
    noun = nth + _FAMILIAR_NAMES.get((named.type, named.subtype or ""), noun)
    switch = None if named.switch is None else f"switch {named.switch}"
    if named.direction == "to-controller":
        return _message(noun, switch or "a switch", replica)
    return _message(noun, replica, switch)


def _peer_noun(fingerprint: Selector) -> str:
    word, tag = (fingerprint.contains or "").strip('"'), describe_tag(fingerprint)
    noun = f'"{word}" message' if word else "message" if tag else "peer message"
    noun += f" of kind {tag}" if tag else ""
    # Where the processes are named, they say more than the port.
    is_port_telling = not fingerprint.sender_process and fingerprint.channel not in (
        None,
        PEER_PORT,
    )
    return f"{noun} on {fingerprint.channel}" if is_port_telling else noun


def _message(noun: str, sender: str | None, receiver: str | None) -> str:
    if sender and "'s " in sender:
        return f"the {noun} from {sender}" + (f" to {receiver}" if receiver else "")
    owner = f"{sender}'s" if sender else "the next"
    return f"{owner} {noun} to {receiver}" if receiver else f"{owner} {noun}"


def _role(replica: ReplicaName, master: int | None, habits: Habits) -> ReplicaName:
    if not habits.has_leader or master is None:
        return replica
    return "master" if replica == master else "backup"


def describe_duration(seconds: float) -> str:
    return f"{seconds:.2g} s" if seconds >= 0.1 else f"{seconds * 1000:.2g} ms"
