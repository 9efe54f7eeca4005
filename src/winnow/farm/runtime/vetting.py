"""Checks what a stranger has sent, in a thread, and gives up on a check that takes too long.

A few kilobytes can ask for hours: a regular expression may be slow to compile, and a list may be
held against another. To bound each such case would never be complete, so the time is bounded.
Only one call into C cannot be cut short, such as the match of a regular expression. A test shows
that none of those which read a trace can be made to take long.
"""

import asyncio
import math
import sys
import time
from collections.abc import Callable
from typing import TypeVar

from winnow.trace.errors import BadInputError

# The largest sound trace takes about a second. This is CPU time, so load does not matter.
LONGEST_CPU_S = 5.0

Result = TypeVar("Result")


async def vet(check: Callable[[bytes], Result], data: bytes) -> Result:
    """Gives what `check` makes of these bytes. Raises BadInputError if that takes too long."""
    return await asyncio.to_thread(_within_the_limit, check, data)


def _within_the_limit(check: Callable[[bytes], Result], data: bytes) -> Result:
    give_up_s, not_before_s = time.thread_time() + LONGEST_CPU_S, time.monotonic() + LONGEST_CPU_S

    def look_at_the_time(*_: object) -> None:
        # The thread's clock costs a system call to read, and the other does not.
        if time.monotonic() > not_before_s and time.thread_time() > give_up_s:
            # Python drops a hook that raises, and a finalizer that is running swallows the error.
            # So a second hook, which never raises, puts this one back at the next call.
            sys.settrace(lambda *_: sys.setprofile(look_at_the_time))
            remedy = "simplify its target or topology"
            raise BadInputError(f"it takes more than {LONGEST_CPU_S:.0f} s to check ({remedy})")

    # A thread cannot be cancelled, but Python calls this at each call of a function in it.
    tracer = sys.gettrace()
    sys.setprofile(look_at_the_time)
    try:
        return check(data)
    finally:
        not_before_s = math.inf
        sys.settrace(tracer)
        sys.setprofile(None)
