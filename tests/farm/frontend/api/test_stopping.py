"""What a client hears from a coordinator that is told to stop."""

import asyncio
import socket
import threading
from typing import Any

import httpx
import pytest
import uvloop

from winnow.farm.frontend.api.connections import Server
from winnow.farm.runtime.tasks import stop


def test_a_request_that_is_under_way_gets_no_status_that_would_call_it_failed() -> None:
    listener = socket.create_server(("127.0.0.1", 0))
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"

    async def serve_until_asked() -> None:
        has_begun = asyncio.Event()

        async def app(scope: Any, receive: Any, send: Any) -> None:
            has_begun.set()
            await asyncio.Future()

        serving = asyncio.create_task(Server(app).serve([listener]))
        await has_begun.wait()
        await stop(serving)

    coordinator = threading.Thread(target=uvloop.run, args=(serve_until_asked(),), daemon=True)
    coordinator.start()
    with pytest.raises((httpx.ReadError, httpx.RemoteProtocolError)):
        httpx.post(url, trust_env=False, timeout=60)
    coordinator.join()
