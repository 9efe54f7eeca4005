"""Where the farm announces its bugs: a chat service that is slow, and now and then fails."""

import contextlib
import hashlib
import hmac
import itertools
import json
import random
import threading
import time
from collections.abc import Iterator
from email.message import Message
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from urllib.parse import urlsplit

from chaos.history import Announced, Recorder

_FAILS_ONE_IN = 20
# A short run has few posts, and the news of a bug that is muted later need never arrive. So the
# first few posts all fail, or a farm that never posts again could pass by luck.
_FAILS_AT_FIRST = 4
# So that some faults find a coordinator between its post and its note of it.
_LONGEST_DELAY_S = 0.3


class Webhook(NamedTuple):
    url: str
    secret: str


class Receiver:
    def __init__(self, webhook: Webhook, recorder: Recorder, rng: random.Random) -> None:
        self.is_flaky = True
        self.taken: set[tuple[str, str]] = set()  # a bug, and the news of it
        self._webhook = webhook
        self._recorder = recorder
        self._rng = rng
        self._posts = itertools.count()

    @contextlib.contextmanager
    def listening(self) -> Iterator[None]:
        take = self._take

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                size_bytes = int(self.headers["Content-Length"])
                # Its sender may be killed at any moment.
                with contextlib.suppress(ConnectionError):
                    if len(body := self.rfile.read(size_bytes)) == size_bytes:
                        self.send_response_only(take(self.headers, body))
                        self.end_headers()

        address = urlsplit(self._webhook.url)
        host = "127.0.0.1" if address.hostname == "127.0.0.1" else ""
        with ThreadingHTTPServer((host, address.port or 80), Handler) as server:
            threading.Thread(target=server.serve_forever).start()
            try:
                yield
            finally:
                server.shutdown()

    def _take(self, headers: Message, body: bytes) -> HTTPStatus:
        told = json.loads(body)
        bug, news = told["bug"]["bug"], told["event"]
        number = next(self._posts)
        is_taken = not (self.is_flaky and (number < _FAILS_AT_FIRST or number % _FAILS_ONE_IN == 0))
        self._recorder.add(Announced(bug, time.time(), is_taken, self._flaw(headers, body), news))
        if is_taken:
            self.taken.add((bug, news))
        time.sleep(self._rng.uniform(0, _LONGEST_DELAY_S))
        return HTTPStatus.NO_CONTENT if is_taken else HTTPStatus.SERVICE_UNAVAILABLE

    def _flaw(self, headers: Message, body: bytes) -> str:
        signature = hmac.new(self._webhook.secret.encode(), body, hashlib.sha256).hexdigest()
        if headers["X-Winnow-Signature"] != f"sha256={signature}":
            return "its signature is wrong"
        news = json.loads(body)
        if (news["event"] == "new-bug") != (news["bug"]["bug"] == headers["Idempotency-Key"]):
            return "the id of the bug in its body must be the key of its first news, and no other"
        return "" if news["bug"]["shape"] else "the bug has no result"
