"""Has a replaced machine give its copies to the farm's present stores.

Nobody looks for a blob on a machine that was replaced, so three replacements in a row could take
all of a blob's copies out of the farm. The old machine therefore uploads each of its copies of
which the present stores have fewer than three, as any client would. It needs nothing but its disk
and its old configuration, so this also works if it is started again much later.

Until it has finished, it keeps telling its successor so. The successor is not whole meanwhile, and
does not say of any blob that it has no copy. refill.py covers the time while it is not running.
"""

import asyncio
import contextlib
import logging
from collections import Counter, deque
from functools import partial

from winnow.farm.config import COPIES
from winnow.farm.runtime.tasks import start_watched, stop
from winnow.farm.storage.access.interface import DamagedError, NoSuchBlobError, UnavailableError
from winnow.farm.storage.blobs.client import StoredBlobs
from winnow.farm.storage.blobs.fetching import FETCHES_AT_ONCE
from winnow.farm.storage.blobs.folder import BlobFolder
from winnow.farm.storage.blobs.listings import Lister
from winnow.farm.storage.blobs.remote import PREFIXES, CallFailedError, KnownStores
from winnow.farm.storage.blobs.sealed import Key

TELL_EVERY_S = 0.5
# A successor waits this long for the old machine's first word, and after each for the next.
WORD_LASTS_S = 5.0
RETRY_S = 1.0

logger = logging.getLogger(__name__)


async def hand_over(name: str, folder: BlobFolder, stores: KnownStores) -> None:
    """Returns once three present stores have each sound copy of the old machine of `name`."""
    telling = start_watched(_keep_telling(name, stores))
    try:
        waiting = deque(PREFIXES)
        while waiting:
            prefix = waiting.popleft()
            if failures := await _upload_the_scarce(prefix, folder, stores):
                logger.warning("it cannot hand over its blobs yet: %s", failures[0])
                waiting.append(prefix)
                await asyncio.sleep(RETRY_S)
    finally:
        await stop(telling)
    # A failing disk is the usual reason for a replacement, so nobody waits for these.
    for unread, error in folder.unusable.items():
        logger.error("it cannot hand over what is in blobs/%s: %s", unread, error)
    logger.info("it has handed over its blobs")


async def announce_the_end(name: str, stores: KnownStores) -> None:
    """Returns once the successor knows that all which this store ever had is safe."""
    (successor,) = (store for store in stores if store.name == name)
    while True:
        with contextlib.suppress(CallFailedError):
            return await successor.announce_a_handover(has_ended=True)
        await asyncio.sleep(RETRY_S)


async def _keep_telling(name: str, stores: KnownStores) -> None:
    """A store that was removed has no successor to tell."""
    successors = [store for store in stores if store.name == name]
    while True:
        with contextlib.suppress(CallFailedError):
            for successor in successors:
                await successor.announce_a_handover()
        await asyncio.sleep(TELL_EVERY_S)


async def _upload_the_scarce(prefix: str, folder: BlobFolder, stores: KnownStores) -> list[str]:
    """Gives the reasons for which some of the copies under this prefix could not be uploaded."""
    answering = [store for store in stores if not store.is_distrusted]
    listings = (await Lister().ask(answering, prefix)).values()
    holders = Counter(name for listing in listings for name in listing.copies)
    await asyncio.to_thread(folder.take_back_the_sound, (await folder.listing(prefix)).damaged)
    own = await folder.listing(prefix)
    wanted = own.copies.difference(*(listing.tombstones for listing in listings))
    scarce = sorted((name for name in wanted if holders[name] < COPIES), key=holders.__getitem__)
    keys, blobs = filter(None, map(Key.parse, scarce)), StoredBlobs(stores, COPIES)
    failures: list[str] = []

    async def work() -> None:
        for key in keys:
            try:
                size_bytes = sum([len(piece) async for piece in folder.read(key.blob_id)])
                await blobs.save_sealed(key, partial(folder.read, key.blob_id), size_bytes)
            except (DamagedError, NoSuchBlobError) as error:
                logger.error("it cannot hand over %s: %s", key, error)
            except (UnavailableError, OSError) as error:
                failures.append(str(error))
                return

    await asyncio.gather(*(work() for _ in range(FETCHES_AT_ONCE)))
    return failures
