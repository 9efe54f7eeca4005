"""Has all the periodic duties of a machine's nodes fall due at the same moments.

Waking a process costs several times as much as the little that a duty then does, since its caches
have gone cold. So a duty does not sleep for its period, but until the next multiple of that period
on the machine's clock:

    every 0.25 s   |....|....|....|....|
    every 0.5 s    |.........|.........|
    every 1 s      |...................|

A process then wakes once for all of them, finds its peers' messages together, and the ledger
commits their reads in one round. See journal/an-idle-farm.md.
"""

import asyncio

# A timer may go off a little early, and the tick that it was set for must not come twice.
EARLY_S = 0.005


def until_next_tick_s(period_s: float) -> float:
    """A period should divide half a second, or be a multiple of that, so that the ticks meet."""
    return period_s + EARLY_S - (asyncio.get_running_loop().time() + EARLY_S) % period_s


async def next_tick(period_s: float) -> None:
    await asyncio.sleep(until_next_tick_s(period_s))
