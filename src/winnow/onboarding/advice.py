"""Turns the findings of `winnow check` into remarks for the user: what works, what is missing, and
what to do about it.
"""

import textwrap
from collections import Counter
from collections.abc import Iterator
from typing import Literal

from msgspec import Struct

from winnow.onboarding.channels import ChannelReport
from winnow.onboarding.checkup import Checkup
from winnow.testbed.verdict.coverage import NO_INVARIANT
from winnow.trace.flaws import listing
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.words import describe_evidence, describe_violation

_WARMUP_MARGIN = 1.5
_MARGIN, _WIDTH = 19, 100
_NAMES_SHOWN = 12
_WARNINGS_SHOWN = 10

_REMEDIES = {
    "one-master": 'If it never asks for a role, take "one-master" out of `invariants`.',
    "loop": "If it floods, and has no spanning tree, give it a topology without cycles.",
    "isolation": 'If it knows nothing of tenants, take "isolation" out of `invariants`.',
    "blackhole": "Does it install a table-miss entry, and can it route on this topology?",
}


class Remark(Struct, frozen=True):
    level: Literal["ok", "note", "FAIL"]
    topic: str
    text: str  # may have several lines

    def __str__(self) -> str:
        label = f"{self.level:<5} {self.topic}".ljust(_MARGIN)
        wrapper = textwrap.TextWrapper(_WIDTH - _MARGIN, break_on_hyphens=False)
        lines = [line for paragraph in self.text.splitlines() for line in wrapper.wrap(paragraph)]
        return label + f"\n{'':{_MARGIN}}".join(lines)


def remarks_on(checkup: Checkup, target: Target, topology: Topology) -> list[Remark]:
    remarks = list(_start_up(checkup, target))
    if topology.switches and not target.routers:
        remarks += _connections(checkup, target, len(topology.switches))
        counts = Counter(checkup.messages).most_common()
        sent = _listing([f"{count:,} {name}" for name, count in counts])
        praise = "" if checkup.warnings or not counts else "\nThe switches supported all of them."
        remarks.append(Remark("ok", "messages", sent + praise))
    if checkup.warnings:
        remarks.append(Remark("note", "warnings", "\n".join(checkup.warnings[:_WARNINGS_SHOWN])))
    remarks += (*_channels(checkup, target), *_states(checkup), *_invariants(checkup, target))
    return [*remarks, Remark("ok", "periodic", _listing(_periodic_names(checkup.periodic)))]


def logs_in_words(checkup: Checkup) -> list[str]:
    """The end of each replica's log if `winnow check` failed, and nothing if it passed."""
    if checkup.is_ok:
        return []
    return [
        f"The end of replica {number}'s log:\n{textwrap.indent(log or '(empty)', '  ')}"
        for number, log in enumerate(checkup.logs)
        if log or checkup.expects_switches
    ]


def _start_up(checkup: Checkup, target: Target) -> Iterator[Remark]:
    listening_s = max(replica.listening_seconds or 0.0 for replica in checkup.replicas)
    text = f"listening after {listening_s:.2f} s" if checkup.expects_switches else "ready"
    is_broken = checkup.violation and checkup.violation.after_input is None
    if checkup.startup_seconds and not (is_broken or checkup.unjudged):
        text += f", settled after {checkup.startup_seconds:.2f} s"
    yield Remark("ok", "start-up", text)
    if checkup.late_seconds:
        warmup_s = target.check.warmup_s + _WARMUP_MARGIN * checkup.late_seconds
        text = (
            f"it seemed to have settled, but changed flows {checkup.late_seconds:.1f} s later. "
            f"If that is part of its start, set `warmup = {warmup_s:.1f}` under [check]."
        )
        yield Remark("note", "start-up", text)


def _connections(checkup: Checkup, target: Target, switches: int) -> Iterator[Remark]:
    for number, replica in enumerate(checkup.replicas):
        text = f"replica {number} shook hands with {replica.switches} of {switches} switches"
        if replica.hang_ups:
            text += f", and hung up {replica.hang_ups} times"
            text += "" if target.grpc else " (the switches dial again)"
        if replica.switches == 0 and target.grpc:
            text += ", as befits a standby" if checkup.has_spoken else ""
            yield Remark("note" if checkup.has_spoken else "FAIL", "connections", text)
        elif replica.switches == 0:
            advice = "It sent no FEATURES_REQUEST. It must speak OpenFlow 1.3."
            if not target.openflow.tls:
                advice += " If it expects TLS, set `tls = true` under [openflow]."
            yield Remark("FAIL", "connections", f"{text}\n{advice}")
        else:
            yield Remark("ok" if replica.switches == switches else "note", "connections", text)


def _channels(checkup: Checkup, target: Target) -> Iterator[Remark]:
    declared = {port for process in target.processes for port in process.ports}
    for report in checkup.channels:
        if target.routers and not report.messages:  # a daemon knows its protocol's port
            yield Remark("note", "channels", f'port "{report.port}" was not used')
        elif report.port in declared:
            yield _channel(report, f'port "{report.port}"', "its table under `ports`")
        elif report.messages:
            yield _channel(report, "{peers}", "[peers]")
    if target.replicas > 1 and not checkup.peer_messages:
        text = "no message passed between replicas. If they talk, they must use {peers} for it."
        yield Remark("note", "channels", text)
    for pair in checkup.unseen_connections:
        text = (
            f"{pair} have a TCP connection that Winnow cannot touch. Name its port under `ports`, "
            "and use {NAME_port} and {NAME_address} for it."
        )
        yield Remark("note", "channels", text)


def _channel(report: ChannelReport, name: str, place: str) -> Remark:
    if not report.messages:
        advice = f"If it should have been, its callers must use {{{report.port}_address}}."
        return Remark("note", "channels", f"{name} was not used. {advice}")
    text = f"{name} carried {report.messages:,} messages"
    if report.is_framed:
        return Remark("ok", "channels", f'{text}, as "{report.framing}"')
    if report.framing != "opaque":
        text += f', which are not "{report.framing}"'
    if report.is_encrypted:
        advice = f"It is TLS. To see through it, give the keys as `tls` in {place}."
    elif report.suggestion:
        advice = f"It fits this, which goes in {place}:\n{report.suggestion}"
    else:
        advice = "No framing that Winnow knows fits it."
    loss = "Without a framing it can be stalled and reset, but no one message can be aimed at."
    return Remark("note", "channels", f"{text}. {loss} {advice}")


def _states(checkup: Checkup) -> Iterator[Remark]:
    for name, count in checkup.states.items():
        if count:
            yield Remark("ok", "states", f'"{name}" was seen in {count:,} of its lines')
        else:
            advice = "If it should have been, check its pattern, and `logs`."
            yield Remark("note", "states", f'"{name}" was not seen. {advice}')


def _invariants(checkup: Checkup, target: Target) -> Iterator[Remark]:
    names = (*target.check.invariants, *(each.name for each in target.check.declared))
    if checkup.violation:
        remedy = _REMEDIES.get(checkup.violation.invariant, "")
        if checkup.violation.invariant == "one-master" and "ROLE_REQUEST" in checkup.messages:
            remedy = "It does ask for roles, so look in the logs above for why it stopped short."
        if target.routers and checkup.violation.invariant in _REMEDIES:
            remedy = "Does each router announce its connected routes, and install those it hears?"
        if target.nodes and checkup.violation.invariant == "blackhole":
            remedy = "If these hosts need not reach each other, say so in `reach` (docs/labs.md)."
        first = f"with no faults, {describe_violation(checkup.violation)}"
        text = "\n".join([first, *describe_evidence(checkup.violation.witnesses[0]), remedy])
        yield Remark("FAIL", "invariants", text.strip())
        return
    is_unheard = checkup.expects_switches and not any(each.switches for each in checkup.replicas)
    if checkup.unjudged or is_unheard:
        why = checkup.unjudged or "no switch was taken on"
        yield Remark("FAIL", "invariants", f"they could not be judged: {why}")
        return
    if not target.check.names:
        yield Remark("FAIL", "invariants", NO_INVARIANT)
    if judged := [name for name in names if name not in checkup.idle_invariants]:
        yield Remark("ok", "invariants", f"{_listing(judged)}: all hold with no faults")
    for name in checkup.idle_invariants:
        text = f'"{name}" judged nothing, and no run passes unless its state is logged'
        yield Remark("note", "invariants", text)
    if checkup.has_master and "one-master" not in names:
        yield Remark("note", "invariants", 'it asks for the master role, so add "one-master"')
    if checkup.violation_after_faults:
        advice = "That is either your first bug, or `grace` is too short for this controller."
        text = f"after some mild faults, {describe_violation(checkup.violation_after_faults)}"
        yield Remark("note", "faults", f"{text}\n{advice}")
    elif checkup.expects_switches or target.routers:
        faults = ["a link failure", "a reboot"]
        faults += [] if target.fuzz_weights.get("host-move") == 0 else ["a host's move"]
        yield Remark("ok", "faults", f"they also hold after {listing(faults)}")


def _periodic_names(labels: list[str]) -> list[str]:
    """Shortens the labels of periodic messages for display. All variants of one message between
    replicas, such as "heartbeat/a" and "heartbeat/b", become "peer heartbeat".
    """
    names = (f"peer {label.partition('/')[0]}" if "/" in label else label for label in labels)
    return list(dict.fromkeys(names))


def _listing(names: list[str]) -> str:
    more = f" and {len(names) - _NAMES_SHOWN} more" if len(names) > _NAMES_SHOWN else ""
    return ", ".join(names[:_NAMES_SHOWN]) + more if names else "none"
