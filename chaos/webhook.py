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

_WITH_A_COOKIE = "HTTP/1.0 200 OK\r\nSet-Cookie: city=Zürich\r\nContent-Length: 0\r\n\r\n".encode()
# Only the one with a cookie takes the news. It comes often, since it tells only at the next post.
_HOSTILE_ANSWERS = (
    *[_WITH_A_COOKIE] * 4,
    b"HTTP/1.0 302 Found\r\nLocation: http://xn--/\r\nContent-Length: 0\r\n\r\n",
    b"\x15\x03\x03\x00\x02\x02\x28",
    b"HTTP/1.1 500 \xff\r\nContent-Encoding: gzip\r\nContent-Length: 99\r\n\r\nnot gzip",
    b"HTTP/1.1 503 Busy\r\nPadding: " + b"a" * 2**20,
)


class Webhook(NamedTuple):
    url: str
    secret: str


class Receiver:
    def __init__(self, webhook: Webhook, recorder: Recorder, rng: random.Random) -> None:
        self.is_flaky = True
        self.is_hostile = False
        self._hostile_answers = itertools.cycle(_HOSTILE_ANSWERS)
        self.taken: set[tuple[str, str]] = set()  # a bug, and the news of it
        self._webhook = webhook
        self._recorder = recorder
        self._rng = rng
        self._posts = itertools.count()

    @contextlib.contextmanager
    def listening(self) -> Iterator[None]:
        take, hostile_answer = self._take, self._hostile_answer

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                size_bytes = int(self.headers["Content-Length"])
                # Its sender may be killed at any moment.
                with contextlib.suppress(ConnectionError):
                    if len(body := self.rfile.read(size_bytes)) < size_bytes:
                        return
                    if answer := hostile_answer(self.headers, body):
                        self.wfile.write(answer)
                    else:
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

    def _hostile_answer(self, headers: Message, body: bytes) -> bytes:
        """What a hostile receiver says to this post, or nothing while this one is not hostile."""
        if not self.is_hostile:
            return b""
        answer = next(self._hostile_answers)
        if answer is _WITH_A_COOKIE:
            self._note(headers, body, is_taken=True)
        return answer

    def _take(self, headers: Message, body: bytes) -> HTTPStatus:
        number = next(self._posts)
        is_taken = not (self.is_flaky and (number < _FAILS_AT_FIRST or number % _FAILS_ONE_IN == 0))
        self._note(headers, body, is_taken)
        time.sleep(self._rng.uniform(0, _LONGEST_DELAY_S))
        return HTTPStatus.NO_CONTENT if is_taken else HTTPStatus.SERVICE_UNAVAILABLE

    def _note(self, headers: Message, body: bytes, is_taken: bool) -> None:
        told = json.loads(body)
        bug, news = told["bug"]["bug"], told["event"]
        self._recorder.add(Announced(bug, time.time(), is_taken, self._flaw(headers, body), news))
        if is_taken:
            self.taken.add((bug, news))

    def _flaw(self, headers: Message, body: bytes) -> str:
        signature = hmac.new(self._webhook.secret.encode(), body, hashlib.sha256).hexdigest()
        if headers["X-Winnow-Signature"] != f"sha256={signature}":
            return "its signature is wrong"
        news = json.loads(body)
        if (news["event"] == "new-bug") != (news["bug"]["bug"] == headers["Idempotency-Key"]):
            return "the id of the bug in its body must be the key of its first news, and no other"
        return "" if news["bug"]["shape"] else "the bug has no result"
