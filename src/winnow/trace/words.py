"""Puts inputs, message patterns and violations into words, for the commands' output and reports."""

import shlex

from winnow.trace.events import Node, Summary
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import USUAL_LOSS_PERCENT, Line, ReplicaName, Selector
from winnow.trace.scenarios.selecting import names_peers
from winnow.trace.violation import Violation, Witness


def counted(count: int, noun: str, plural: str = "") -> str:
    return f"{count:,} {noun if count == 1 else plural or noun + 's'}"


def describe_line(line: Line) -> str:
    """Describes a scenario line, as in "link 7-9 goes down, after a FLOW_MOD to switch 7"."""
    replica = describe_replica(line.replica) if line.replica is not None else ""
    if line.alias and not isinstance(line.replica, int):
        replica += f' ("{line.alias}")'
    if line.process:
        replica = f"process {line.process} of {replica}"
    text = KINDS[line.do].words.format(
        link=f"link {line.a}-{line.b}"
        + (f" at port {line.a}:{line.a_port}" if line.a_port else ""),
        frames=f"the frames from switch {line.a if line.way == 'out' else line.b}"
        if line.way
        else "all frames",
        jump=f"{abs(line.by_s or 0):g} s {'back' if (line.by_s or 0) < 0 else 'ahead'}",
        percent=line.percent or USUAL_LOSS_PERCENT,
        b=line.b,
        switch=line.switch,
        port=line.port,
        replica=replica,
        peers=_other_side(line),
        delay=f"{line.delay_s or 0:g} s",
        host=line.host,
        to=line.to,
        command=shlex.join(line.command),
        declared=_declared(line, replica),
        selector=describe_selector(line.selector or Selector()),
    )
    conditions = [f"{line.wait_s:g} s"] if line.wait_s else []
    if line.after:
        awaited = describe_selector(line.after)
        conditions.append(f"{'an' if awaited[0] in 'AEIO' else 'a'} {awaited}")
    return f"{text}, after {' and '.join(conditions)}" if conditions else text


def _declared(line: Line, replica: str) -> str:
    """Describes an input that the target file defines for itself, such as a change of policy.

    An example is '"deny" (host h1, service 23) at replica 0'.
    """
    drawn = (("switch", line.switch), ("host", line.host), ("to", line.to), *(line.arguments or ()))
    values = ", ".join(f"{name} {value}" for name, value in drawn if value is not None)
    return _phrase(f'"{line.name}" ({values})' if values else f'"{line.name}"', ("at", replica))


def _other_side(line: Line) -> str:
    """Describes whom a partition or a slow channel separates a replica from, as in "replica 1 (only
    what it sends)".
    """
    if line.switch is not None:
        side = f"switch {line.switch}"
    elif line.peer is None:
        side = "all other processes" if line.process or line.channel else "its peers"
    else:
        side = "its own processes" if line.peer == line.replica else describe_replica(line.peer)
    limits = [{"out": "what it sends", "in": "what it is sent"}[line.way]] if line.way else []
    if line.channel:
        limits.append(f'on channel "{line.channel}"')
    return f"{side} (only {' '.join(limits)})" if limits else side


def describe_length(summary: Summary) -> str:
    if summary.clock == "real":
        return f"{summary.seconds:.1f} s"
    real_s = summary.seconds - summary.skipped_s
    return f"{real_s:.1f} s ({summary.seconds:.1f} s for the controller, with idle time skipped)"


def describe_speed(speed: float) -> str:
    """Words such as ", with the controller's clock at 4x", for an old trace that was recorded with
    a sped-up clock. They are empty for all newer traces, whose `speed` is 1.
    """
    return "" if speed == 1 else f", with the controller's clock at {speed:g}x"


def describe_selector(selector: Selector) -> str:
    """Describes the events that a pattern matches, as in "FLOW_MOD from the master to switch 7"."""
    replica = None if selector.replica is None else describe_replica(selector.replica)
    if selector.state is not None:
        return _phrase(f'change of "{selector.state}"', ("at", replica))
    if names_peers(selector):
        sender, receiver = describe_ends(selector)
        is_within = isinstance(selector.sender, int) and sender == receiver
        ends = [("from", sender), ("to", receiver)]
        return _phrase(
            f"{selector.channel or 'peer'} message",
            ("of kind", describe_tag(selector)),
            *([("between the processes of", sender)] if is_within else ends),
            ("containing", selector.contains and _quoted(selector.contains)),
        )
    noun = selector.type or "message"
    noun += f" ({selector.subtype})" if selector.subtype else ""
    switch = None if selector.switch is None else f"switch {selector.switch}"
    if selector.direction == "to-switch":
        return _phrase(noun, ("from", replica), ("to", switch or "a switch"))
    if selector.direction == "to-controller":
        return _phrase(noun, ("from", switch or "a switch"), ("to", replica))
    if switch and replica:
        return f"{noun} between {switch} and {replica}"
    return _phrase(noun, ("to or from", switch or replica))


def describe_ends(selector: Selector) -> tuple[str | None, str | None]:
    """Names the sender and the receiver that a message pattern asks for, as in "replica 0's agent"
    and "etcd". Either is None if the pattern matches anyone.
    """

    def describe_end(replica: ReplicaName | None, process: str | None) -> str | None:
        if replica is None:
            return process
        return describe_replica(replica) + (f"'s {process}" if process else "")

    return (
        describe_end(selector.sender, selector.sender_process),
        describe_end(selector.receiver, selector.receiver_process),
    )


def describe_tag(selector: Selector) -> str | None:
    """The bytes that a message pattern requires at a fixed offset, written as a number such as
    "0x05". They tell the kinds of binary message apart. It is None if the pattern has none.
    """
    is_a_tag = selector.hex and selector.offset is not None
    return f"0x{int(selector.hex or '', 16):02x}" if is_a_tag else None


def describe_replica(replica: ReplicaName) -> str:
    if isinstance(replica, int):
        return f"replica {replica}"
    roles = {"master": "the master", "backup": "a backup", "other": "the other backup"}
    return roles.get(replica, f'replica "{replica}"')


def describe_node(node: Node) -> str:
    return f"switch {node}" if node >= 0 else f"replica {~node}"


def describe_violation(violation: Violation) -> str:
    """Describes a violation in one line: which invariant was broken, after which input, and the
    first piece of evidence.
    """
    if violation.after_input is None:
        when = "before any input"
    else:
        when = f"after input {violation.after_input}"
    return f"{violation.invariant} {when}: {violation.witnesses[0].text}"


def describe_doubt(doubt: str) -> str:
    return f"Winnow or its machine may have caused the recorded violation ({doubt})"


def describe_evidence(witness: Witness) -> list[str]:
    """Returns lines of text that show the evidence for a violation: the hosts concerned, the path
    that the frame took, and the flow entry at fault.
    """
    hops = " > ".join(f"{hop.switch}:{hop.in_port}" for hop in witness.path)
    parts = {"hosts": ", ".join(witness.hosts), "path": hops, "entry": witness.entry}
    if witness.is_unreported:
        parts["note"] = (
            "the tables of the host's new switch sent the controller no word of its move"
        )
    elif witness.is_unheard:
        parts["note"] = (
            "the replica that had to act on the host's move was down or cut off, or the move "
            "raced with the one before"
        )
    return [f"{label}: {text}" for label, text in parts.items() if text]


def _quoted(text: str) -> str:
    return text if text[0] == text[-1] == '"' else f'"{text}"'


def _phrase(noun: str, *qualifiers: tuple[str, str | None]) -> str:
    return " ".join([noun, *(f"{word} {what}" for word, what in qualifiers if what)])
