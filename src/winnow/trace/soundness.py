"""Checks that the contents of a trace are consistent, so that the code that reads it need not.

Checksums catch accidental damage. These checks catch a file that was built to do harm.
"""

import hashlib
import math

from msgspec import msgpack

from winnow.trace import events
from winnow.trace.events import NO_CAUSE, Header, Message, Record, Summary
from winnow.trace.flaws import FlawError
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import LONGEST_JUMP_S
from winnow.trace.targets.layout import machine_count
from winnow.trace.targets.target_file import check_target
from winnow.trace.topologies.topology import Topology
from winnow.trace.topologies.topology_file import check_topology

MAX_RECORDS = 5_000_000
# Limits the words of commands and the groups of state changes, which take few bytes in a file but
# many in memory.
MAX_WORDS = 5_000_000
_LATEST_S = 1e11
# The hashes of topologies that have passed. To check one of 400 switches is most of the work of
# reading a trace's cover, and a farm gets thousands of traces of the same few.
_sound_topologies: set[bytes] = set()
_MOST_REMEMBERED = 1000


def check_cover(header: Header, summary: Summary) -> None:
    check_target(header.target)
    _check_topology_once(header.topology)
    times = (header.started_unix_s, summary.seconds, summary.startup_s, summary.quiet_s)
    if not all(0 <= seconds < _LATEST_S for seconds in times):
        raise FlawError((), "a time in it is out of range")
    if summary.violation and not summary.violation.witnesses:
        raise FlawError((), "its violation has no witness")


def _check_topology_once(topology: Topology) -> None:
    if (digest := hashlib.sha256(msgpack.encode(topology)).digest()) not in _sound_topologies:
        check_topology(topology)
        if len(_sound_topologies) >= _MOST_REMEMBERED:
            _sound_topologies.clear()
        _sound_topologies.add(digest)


class RecordChecker:
    """Collects a trace's records block by block, and raises FlawError at the first one that refers
    to a record, switch or replica which does not exist.
    """

    def __init__(self, header: Header) -> None:
        self._records: list[Record] = []
        self._words = 0
        self._references: list[tuple[int, int]] = []  # to messages, which may come later
        self._replicas = range(machine_count(header.target))
        self._switches = frozenset(header.topology.switches)
        self._nodes = self._switches | {~replica for replica in self._replicas}

    def expect(self, count: int) -> None:
        if len(self._records) + count > MAX_RECORDS:
            raise FlawError((), f"it has more than the limit of {MAX_RECORDS:,} records")

    def take(self, records: list[Record]) -> None:
        nodes = self._nodes
        for position, record in enumerate(records, start=len(self._records)):
            if type(record) is Message:
                has_ends = record.source in nodes and record.dest in nodes
                is_sound = has_ends and NO_CAUSE <= record.cause < position
            else:
                is_sound = self._is_sound(record, position)
            if not is_sound:
                raise _dangling(position)
        self._records += records
        if self._words > MAX_WORDS:
            raise FlawError((), f"its commands and states have more than {MAX_WORDS:,} words")

    def finish(self) -> list[Record]:
        records = self._records
        for position, message in self._references:
            if not 0 <= message < len(records) or type(records[message]) is not Message:
                raise _dangling(position)
        return records

    def _is_sound(self, record: Record, position: int) -> bool:
        match record:
            case events.Outcome() | events.Caught():
                self._references.append((position, record.message))
            case events.StateChange():
                self._words += 2 * len(record.groups)
                return NO_CAUSE <= record.cause < position and record.replica in self._replicas
            case events.Connection():
                return record.switch in self._switches and record.replica in self._replicas
            case events.Input(number=number) if number < 0:
                return False
            case events.Settle(line=line) if line.do != "settle":
                return False  # it would be played and exported, though no check of inputs sees it
            case events.Input(line=line) | events.Settle(line=line):
                self._words += len(line.command) + 2 * len(line.arguments or ())
                is_whole = all(getattr(line, key) is not None for key in KINDS[line.do].required)
                times = (line.wait_s, line.within_s or 0, line.delay_s or 0)
                is_whole &= abs(line.by_s or 0) <= LONGEST_JUMP_S
                return is_whole and all(0 <= seconds < math.inf for seconds in times)
        return True


def _dangling(position: int) -> FlawError:
    return FlawError((), f"record {position} refers to something that is not there")
