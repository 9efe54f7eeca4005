"""Gives each message its type, and tells heartbeats and polls from the rest, as a replay does."""

from msgspec.structs import replace

from winnow.replay.driver import stored_plan
from winnow.replay.fingerprints import Printer, Sorter
from winnow.replay.learning import learn
from winnow.trace.events import Message, StateChange, Trace


class Chatter:
    """Learned from one run. It serves for every run of the same controller."""

    def __init__(self, trace: Trace) -> None:
        self._lore = learn(trace, trace.header.target.fingerprints)
        if plan := stored_plan(trace):
            # The original knows the controller best, but may be too busy to show a slow poll.
            self._lore = replace(plan.lore, periodic=plan.lore.periodic | self._lore.periodic)

    def types_in(self, run: Trace, start: int) -> dict[int, tuple[str, bool]]:
        """By position: the type of each message and change of state, and whether it is periodic."""
        sorter = Sorter(self._lore, Printer(self._lore), run.summary.quiet_s)
        records, types = run.records, {}
        for position in range(start, len(records)):
            record = records[position]
            if isinstance(record, Message) and len(record.data) > 1:
                time_s = record.time_us / 1e6
                name, is_periodic, _ = sorter.of_message(
                    record.source, record.dest, record.data, time_s
                )
                types[position] = (name, is_periodic)
            elif isinstance(record, StateChange):
                name, is_periodic, _ = sorter.of_state(record)
                types[position] = (name, is_periodic)
        return types
