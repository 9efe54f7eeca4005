"""How much of a coordinator one token, and one team, may hold at a time.

A client decides how slowly it sends or reads. So whatever is held for as long as a client likes is
charged to that client's token and team, and never to anything that other teams need.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager

from winnow.farm.intake.shapes import ApiError
from winnow.farm.records.tokens import TokenHolder

# A team may hold this many times what one token may, so that one token cannot shut out its team.
TOKENS_OF_A_TEAM = 3


class Room:
    """An amount of something, which requests take in their order of arrival."""

    def __init__(self, size: int) -> None:
        self._size = self._free = size
        self._in_line = asyncio.Lock()
        self._was_freed = asyncio.Event()

    @asynccontextmanager
    async def taken(self, amount: int, patience_s: float) -> AsyncIterator[None]:
        """Raises the error `busy` if there is not enough within that time."""
        amount = min(amount, self._size)
        try:
            # Without the line, small requests would keep a large one out.
            async with asyncio.timeout(patience_s), self._in_line:
                while self._free < amount:
                    self._was_freed.clear()
                    await self._was_freed.wait()
                self._free -= amount
        except TimeoutError:
            raise ApiError("busy", "more is asked than can be served; try again") from None
        try:
            yield
        finally:
            self._free += amount
            self._was_freed.set()


class Allowance:
    """A room of this size for each token, within a larger one for each team."""

    def __init__(self, size: int) -> None:
        self._of_token = defaultdict[str, Room](lambda: Room(size))
        self._of_team = defaultdict[str, Room](lambda: Room(TOKENS_OF_A_TEAM * size))

    @asynccontextmanager
    async def taken(
        self, holder: TokenHolder, amount: int, patience_s: float
    ) -> AsyncIterator[None]:
        async with (
            self.taken_alone(holder, amount, patience_s),
            self._of_team[holder.team].taken(amount, patience_s),
        ):
            yield

    def taken_alone(
        self, holder: TokenHolder, amount: int, patience_s: float
    ) -> AbstractAsyncContextManager[None]:
        """For what is so small that it need not count against the token's team."""
        return self._of_token[holder.digest].taken(amount, patience_s)
