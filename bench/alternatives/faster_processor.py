"""Lost: slowing every clock to an eighth while a controller works on overlapped bursts.

To the controller that is a faster processor, so it polls less often for the same work. But Winnow
learns only from a message that the work has begun, and each change of speed costs four requests to
the timekeeper. It takes the arguments of `bench.long_replay`:

    python -m bench.alternatives.faster_processor out/corpus --ways overlapped
"""

from typing import Any
from unittest.mock import patch

from bench import long_replay
from winnow.replay.playing import ReplayPlayer
from winnow.testbed.gate.player import Cue
from winnow.testbed.pacing import steering
from winnow.testbed.pacing.speeds import speeds_for
from winnow.testbed.policy import TimerOrder
from winnow.testbed.testbed import Testbed
from winnow.trace.scenarios.lines import ALL_PROCESSES


def main() -> None:
    added: list[TimerOrder] = []
    iterate, put_in = Testbed._iterate, ReplayPlayer._put_in

    def put_in_and_note(player: ReplayPlayer, cue: Cue) -> None:
        if cue.number is not None:
            added[:] = [TimerOrder(ALL_PROCESSES, None, None, is_due=True)] * cue.is_moved
        put_in(player, cue)

    def steer_and_iterate(testbed: Testbed, longest_s: float) -> None:
        if added:
            testbed.steering.set_speeds(testbed.is_still and not testbed.poller.unflushed)
        iterate(testbed, longest_s)

    def with_the_added(orders: list[TimerOrder], *state: Any) -> object:
        return speeds_for([*orders, *added], *state)

    with (
        patch.object(ReplayPlayer, "_put_in", put_in_and_note),
        patch.object(Testbed, "_iterate", steer_and_iterate),
        patch.object(steering, "speeds_for", with_the_added),
    ):
        long_replay.main()


if __name__ == "__main__":
    main()
