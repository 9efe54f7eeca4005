"""A stronger fault that lost: to take a store's majority away for half of `grace`.

    python -m bench.alternatives.long_election out/found --subjects osprey --rules long-election

It brought back none of five failures that had followed an election in the store. They had needed a
write to be made twice, and not a session to end. See journal/stronger-faults.md.
"""

from collections.abc import Iterator
from unittest.mock import patch

from msgspec.structs import replace

from bench.found.rewrites import main
from winnow.replay.rewrites.outages import last_election
from winnow.replay.rewrites.recording import FailedRun
from winnow.replay.rewrites.rewrite import Rewrite, after
from winnow.trace.scenarios.lines import Line


def long_election(recording: FailedRun) -> Iterator[Rewrite]:
    """Leaves a store without a leader for so long that every caller's timeouts fire, if one of the
    last faults has made it elect one.
    """
    for election, fault in last_election(recording):
        if recording.controller not in (None, election.process):
            members, process = range((recording.target.replicas + 1) // 2), election.process
            crashes = [Line("controller-crash", replica=it, process=process) for it in members]
            starts = [replace(crash, do="controller-start") for crash in crashes]
            starts[0] = replace(starts[0], wait_s=recording.grace_s / 2)
            extras, first = after(fault.number, *crashes[1:], *starts), fault.rewritten(crashes[0])
            yield Rewrite("long-election", (fault.number,), extras, (), (first,), fault.pair)


if __name__ == "__main__":
    with patch("winnow.replay.rewrites.catalogue._RULES", (long_election,)):
        main()
