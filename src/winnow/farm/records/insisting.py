"""Repeats a request to the stores for as long as they cannot answer it."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

from winnow.farm.storage.access.interface import StoreError

logger = logging.getLogger(__name__)

RETRY_S = 0.5

Result = TypeVar("Result")


async def insist(request: Callable[[], Awaitable[Result]], what: str) -> Result:
    """Repeats a request until the stores answer it, and logs each new reason why they do not."""
    complaint = ""
    while True:
        try:
            return await request()
        except StoreError as error:
            if str(error) != complaint:
                complaint = str(error)
                logger.warning("%s must wait: %s", what, complaint)
            await asyncio.sleep(RETRY_S)
