"""Makes a POST safe to repeat with its key, for the routes that cannot see to that themselves.

A route that takes a `Key` and a body saves the key in the same write as its effect. Every other one
is wrapped in `Repeatable.once` (see routing.py), which notes in the ledger that the request has
been served. A repeat then changes nothing, and so cannot undo what was done in between.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Annotated, Any

import msgspec
from fastapi import Depends, Request

from winnow.farm.frontend.api.common import Context, Farm, Key
from winnow.farm.intake.shapes import ApiError
from winnow.farm.model.jobs import Job
from winnow.farm.records.catalog import append_settled
from winnow.farm.storage.access.interface import EMPTY, ConflictError
from winnow.trace.hashing import digest

Listing = Callable[[Context], Awaitable[object]]


class _Served(msgspec.Struct, frozen=True):
    body: str  # a hash of the request's
    job: str | None = None  # if that was the answer
    answer: Any = None  # unless it was a job or a listing, which a repeat gets as it is then


@dataclass(frozen=True)
class Repeatable:
    farm: Context
    log: str | None  # which is None if the caller has given no key

    async def once(
        self, serve: Callable[[], Awaitable[object]], body: object, listing: Listing | None
    ) -> object:
        """`listing` gives the route's answer, if that is a list of what the farm has."""
        if self.log is None:
            return await serve()
        ledger, wanted = self.farm.storage.ledger, digest(msgspec.json.encode(body))
        for entry in (await self.farm.prove(ledger.read(self.log))).entries:
            served = msgspec.json.decode(entry, type=_Served)
            if served.body != wanted:
                raise ApiError(
                    "key-in-use", "that key was used for something else (choose another)"
                )
            if served.job:
                catalog = self.farm.coordinator.catalog
                await self.farm.prove(catalog.refresh())
                if job := catalog.get(served.job):
                    return job
                raise ApiError("not-found", f"job {served.job} has ended long ago, and is archived")
            return await listing(self.farm) if listing else served.answer
        answer = await serve()
        if isinstance(answer, Job):
            served = _Served(wanted, job=answer.job)
        else:
            served = _Served(wanted, answer=None if listing else answer)
        with suppress(ConflictError):  # a repeat has overtaken this request
            await append_settled(ledger, self.log, msgspec.json.encode(served), EMPTY)
        return answer


async def _repeatable(request: Request, farm: Farm, key: Key) -> Repeatable:
    name = digest(msgspec.json.encode([key, request.scope["path"]]))
    return Repeatable(farm, f"served.{name}" if "key" in request.query_params else None)


MayBeRepeated = Annotated[Repeatable, Depends(_repeatable)]
