"""Gives each message its type, and tells heartbeats and polls from the rest, as a replay does."""

from msgspec.structs import replace

from winnow.replay.learn.fingerprints import ChatterFilter, Fingerprinter
from winnow.replay.learn.profile import learn_profile
from winnow.replay.plan import stored_plan
from winnow.trace.events import Message, StateChange, Trace


class Chatter:
    """Knows which of a controller's messages are heartbeats and polls.

    It learns that from one run, and can then be used on any run of the same controller.
    """

    def __init__(self, trace: Trace) -> None:
        self._profile = learn_profile(trace, trace.header.target.fingerprints)
        if plan := stored_plan(trace):
            # The original knows the controller best, but may be too busy to show a slow poll.
            periodic = plan.profile.periodic | self._profile.periodic
            probes = plan.profile.probes | self._profile.probes
            self._profile = replace(plan.profile, periodic=periodic, probes=probes)

    def types_in(self, run: Trace, start: int) -> dict[int, tuple[str, bool]]:
        """Maps the position of each message and change of state to its type, and to whether it is a
        heartbeat or a poll.
        """
        fingerprinter = Fingerprinter(self._profile)
        chatter = ChatterFilter(run.records, self._profile, run.summary.quiet_s)
        types = {}
        for position in range(start, len(run.records)):
            if isinstance(record := run.records[position], Message | StateChange):
                form = fingerprinter.form_of(record)
                types[position] = (form.kind, chatter.is_chatter(position, form))
        return types
