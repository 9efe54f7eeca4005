"""Traces the faulty flow entry back to the FLOW_MOD that wrote it, and to what led to that.

A replica's own reasons cannot be seen from outside. So "what led to it" is what that replica last
heard, said and logged before it wrote. If that was nothing for a long while, a timer did it.
"""

import re
from collections.abc import Sequence
from operator import attrgetter

from msgspec import Struct

from winnow.diagnosis.route import entry_that_turns_back
from winnow.protocols.southbound import type_of
from winnow.report.why.happenings import Happening, ToldRun, connection_in_words
from winnow.report.why.rows import Row, RowMaker, Said
from winnow.report.why.suspects import updates_in
from winnow.trace.events import Connection, Fate, Input, Message, Outcome
from winnow.trace.scenarios.kinds import plain_kind_of
from winnow.trace.violation import Hop
from winnow.trace.words import describe_node

_TOLD_TYPES = (
    "FLOW_MOD", "FLOW_REMOVED", "GROUP_MOD", "ROLE_REQUEST", "ROLE_REPLY", "ERROR",
    "WRITE_REQUEST", "SET_PIPELINE_REQUEST", "ARBITRATION_REQUEST", "ARBITRATION_REPLY",
    "STREAM_END", "GNMI_SET_REQUEST",
)  # fmt: skip
_PUTS = ("FLOW_MOD add", "FLOW_MOD modify", "WRITE_REQUEST insert", "WRITE_REQUEST modify")
_TAKES = (
    "FLOW_MOD delete",
    "FLOW_REMOVED",
    "WRITE_REQUEST delete",
    "SET_PIPELINE",
    "goes down",
    "GNMI_SET_REQUEST delete",
)
_CONFIRMATIONS = ("BARRIER_REPLY", "WRITE_REPLY", "GNMI_SET_REPLY")
_MOST_CHANGES = 24
_MOST_CAUSES = 7
# Longer than a batching delay or a round of replication, and shorter than most timeouts.
_TIMER_S = 0.3


class Change(Struct, frozen=True):
    """One thing that happened to a switch on the broken path, such as a write or a reboot."""

    position: int
    switch: int
    step: int  # the last before it; 0 if there was none among those that are shown
    time_s: float  # since that step
    said: Said
    fate: str = ""  # "lost" or "refused", if it had no effect


class Blame(Struct, frozen=True):
    switch: int
    entry: str  # empty if the fault is that none matches, or that there is no master
    writer: Change | None  # what wrote the entry; or with no entry, what last took one away
    causes: list[Row]
    silence_s: float  # for which the writer had heard only periodic messages, if that was long
    history: list[Change]  # oldest first
    earlier: int  # changes that are left out: the oldest, and those away from the fault first
    turns_back: bool = False  # the entry is the one in a loop that leads away from the addressee


def blame_of(run: ToldRun) -> Blame | None:
    """Finds the flow entry that is at fault, and the write that made it.

    Returns None if the violation is at no switch, as with a crash.
    """
    suspects = run.suspects
    if not suspects.switches or suspects.witness.kind == "custom":
        return None
    history = _history(run)
    is_loop = suspects.witness.kind == "loop" and len(suspects.switches) > 1
    # The witness of a loop has the entry of the hop before its last, which may well be right.
    turning = entry_that_turns_back(run.trace, suspects.witness) if is_loop else None
    switch, entry = turning or (suspects.switches[-2 if is_loop else -1], suspects.witness.entry)
    writer = None if suspects.is_about_roles else _writer_in(history, switch, entry)
    causes, silence_s = _causes_of(writer, run) if writer else ([], 0.0)
    # In a loop every switch of the round is as much at fault as the one that is named.
    at_fault = _round_of(suspects.witness.path) | {switch}
    telling = sorted(history, key=lambda each: (each is writer, each.switch in at_fault))
    shown = sorted(telling[-_MOST_CHANGES:], key=attrgetter("position"))
    entry, earlier = run.wording.of_openflow(entry, switch), len(history) - len(shown)
    return Blame(switch, entry, writer, causes, silence_s, shown, earlier, turning is not None)


def _round_of(path: Sequence[Hop]) -> set[int]:
    """Gives the switches of a loop, without those that the frame only passed on its way there."""
    return {hop.switch for hop in path[path.index(path[-1]) :]} if path else set()


def _history(run: ToldRun) -> list[Change]:
    """Lists the writes, reboots and other changes that affected the failing frame, at the switches
    on its path.

    It begins at the start of the run, since an entry may be at fault because it was never changed.
    """
    records, suspects = run.trace.records, run.suspects
    outcomes = {each.message: each.fate for each in records if type(each) is Outcome}
    history, step, step_us = [], 0, 0
    for position, record in enumerate(records):
        if type(record) is Message and max(record.source, record.dest) not in suspects.switches:
            continue  # as nearly all records are
        said, fate, switch = None, "", 0
        if isinstance(record, Input):
            if position >= run.start:
                step, step_us = run.steps.get(record.number, step), record.time_us
            if (
                plain_kind_of(record.line) == "switch-down"
                and record.line.switch in suspects.switches
            ):
                switch = record.line.switch or 0
                gnmi = run.trace.header.target.gnmi
                text = (
                    "reboots"
                    if gnmi and gnmi.persistent
                    else "goes down, and loses all its entries"
                )
                said = Said(f"switch {switch}", text)
        elif isinstance(record, Connection):
            # The connections that close at the end are the run's own tearing down.
            is_told = position <= (run.happenings[-1].position if run.happenings else 0)
            text = connection_in_words(record, run.trace, position)
            switch = record.switch
            if is_told and suspects.is_at_a_switch(switch, text):
                said = Said(f"switch {switch} → replica {record.replica}", text)
        elif isinstance(record, Message):
            switch = max(record.source, record.dest)
            if switch in suspects.switches and type_of(record.data) in _TOLD_TYPES:
                text = run.text_at(position)
                if suspects.is_at_a_switch(switch, text):
                    text = suspects.narrowed(switch, text)
                    said = Said(" → ".join(map(describe_node, (record.source, record.dest))), text)
                    is_lost = outcomes.get(position, record.fate) is not Fate.DELIVERED
                    fate = "lost" if is_lost else "refused" if _is_refused(run, position) else ""
        if said:
            time_s = (record.time_us - step_us) / 1e6
            history.append(Change(position, switch, step, time_s, said, fate))
    return history


def _is_refused(run: ToldRun, position: int) -> bool:
    """Says whether the switch answered this message with an error, as it does when a slave tries to
    write.
    """
    following = run.trace.records[position + 1 : position + 3]
    answers = (each for each in following if type(each) is Message and each.cause == position)
    errors = (each for each in answers if each.source >= 0 and type_of(each.data) == "ERROR")
    # With UNKNOWN, a P4Runtime switch says that it has refused only some updates of a batch.
    return any(not run.wording.of_message(each).startswith("ERROR UNKNOWN:") for each in errors)


def _writer_in(history: list[Change], switch: int, entry: str) -> Change | None:
    """Finds the last write of this flow entry at the switch.

    If `entry` is empty, because the fault is a missing entry, it finds what last removed one: a
    delete, a timeout or a reboot.
    """
    for change in reversed(history):
        if change.fate or change.switch != switch:
            continue
        updates = updates_in(re.sub(r" \([^)]*\)", "", change.said.text))
        if any(_puts(each, entry) if entry else each.startswith(_TAKES) for each in updates):
            return change
    return None


def _puts(text: str, entry: str) -> bool:
    if text.startswith(("GNMI_SET_REQUEST replace", "GNMI_SET_REQUEST update")):
        return True  # the history has only those that name the frame's addressee
    # A plain modify names no priority.
    table, rest = entry.split()[0], entry[entry.find("match=") :]
    return text.startswith(_PUTS) and f"{rest} " in f"{text} " and f"{table} " in text


def _causes_of(writer: Change, run: ToldRun) -> tuple[list[Row], float]:
    written = run.trace.records[writer.position]
    if not isinstance(written, Message) or written.source >= 0 or writer.position < run.start:
        return [], 0.0

    def is_cause(each: Happening) -> bool:
        """Whether this event may have led the replica to write the faulty flow entry.

        Its other writes and their barriers are left out, since they are effects of the same
        decision and not its cause.
        """
        is_effect = each.kind == "openflow" and (each.source < 0 or each.type in _CONFIRMATIONS)
        is_its_own = written.source in (each.source, each.dest) and each.kind != "settle"
        # A line that was logged just before the write may be read just after it.
        is_just_logged = each.is_logged and each.time_us - written.time_us < 1000
        is_earlier = each.position <= writer.position or is_just_logged
        is_news = is_its_own and not is_effect and not each.is_periodic
        return is_earlier and (each.kind == "input" or is_news)

    before = [*filter(is_cause, run.happenings)]
    heard = (
        each
        for each in before
        if not each.is_logged and (each.kind == "input" or each.dest == written.source)
    )
    heard_us = max((each.time_us for each in heard), default=written.time_us)
    silence_s = (written.time_us - heard_us) / 1e6
    rows = RowMaker(run).rows(before, {}, {})[-_MOST_CAUSES:]
    return rows, silence_s if silence_s >= _TIMER_S else 0.0
