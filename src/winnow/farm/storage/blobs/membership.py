"""Makes sure that only the copies on the farm's present stores count.

Say that store1 has been replaced, and that its old machine comes back with a coordinator and the
old configuration. That coordinator saves a trace on the old machine, store2 and store3. Nobody will
ever look for it on the old machine, so the farm would have only two copies.

So work on blobs counts only once a quorum of the voters, asked since it began, have answered with
the very record of members and zones by which it was done. Any two quorums overlap, so no work
counts under an earlier record after that. It is done again if their answers change the record.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from winnow.farm.storage.access.interface import StoreError, UnavailableError
from winnow.farm.storage.access.members import Members, saved_members
from winnow.farm.storage.blobs.hedging import Answer, TooFewAnswersError, first_answers
from winnow.farm.storage.blobs.remote import CallFailedError, KnownStores, RemoteStore

# The launcher's list of the stores, for a blob server that it starts. The configuration file may
# have been changed since the launcher read it, and that must not take effect by accident.
MEMBERS_VARIABLE = "WINNOW_STORE_MEMBERS"
# A voter that has not heard of a change is given this long. Stores tell each other every second.
AGREE_WITHIN_S = 3.0


async def on_the_present_stores(
    stores: Sequence[RemoteStore], work: Callable[[], Awaitable[Answer]]
) -> Answer:
    """Does the work, and does it again for as long as that shows a store to be new."""
    while isinstance(stores, KnownStores):
        before = stores.members_hash
        try:
            answer = await work()
        except StoreError:
            if stores.members_hash == before:
                raise
        else:
            if stores.members_hash == before:
                return answer
    return await work()


async def vouched_for(
    stores: Sequence[RemoteStore], work: Callable[[], Awaitable[Answer]]
) -> Answer:
    """As `on_the_present_stores`, and a quorum of the voters must confirm which those are."""

    async def work_and_hear() -> Answer:
        began_s = time.monotonic()
        answer = await work()
        if isinstance(stores, KnownStores):
            await _hear_a_quorum(stores, began_s)
        return answer

    return await on_the_present_stores(stores, work_and_hear)


async def _hear_a_quorum(stores: KnownStores, since_s: float) -> None:
    voters, quorum = stores[: stores.members.voter_count], stores.members.quorum
    unheard = [store for store in voters if store.agreed_s < since_s]
    deadline_s = time.monotonic() + AGREE_WITHIN_S

    async def hear(store: RemoteStore) -> None:
        await store.ask_for_members()
        while store.agreed_s < since_s:
            if time.monotonic() > deadline_s:
                raise CallFailedError(store.name, "it has not heard that the stores have changed")
            await asyncio.sleep(0.1)
            await store.ask_for_members()

    if (wanted := quorum - len(voters) + len(unheard)) > 0:
        try:
            await first_answers(unheard, hear, wanted)
        except TooFewAnswersError as error:
            raise UnavailableError(
                f"no storage quorum: fewer than {quorum} of the voters answer ({error})"
            ) from error


def following_the_launcher(
    stores: KnownStores, folder: Path, farm_id: str
) -> Callable[[], Members]:
    """Gives a function for a blob server's list of the stores.

    That list includes what the store's launcher has saved in `folder` up to the moment of the call.
    """
    stores.learn(stores.members)  # which the launcher has handed to it

    def members() -> Members:
        if (saved := saved_members(folder, farm_id)) != stores.members:
            stores.learn(saved)
        return stores.members

    return members
