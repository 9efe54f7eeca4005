"""What all the clients of a run share: how they repeat a request, and when they stop."""

import itertools
import threading
from collections.abc import Callable, Iterator

from chaos.client import Client
from chaos.history import Call

RETRY_S = 0.3


class Rhythm:
    def __init__(self, seed: int) -> None:
        self.is_over = threading.Event()
        self._seed = seed
        self._acknowledged = threading.Condition()
        self._last_acknowledgement: Call | None = None

    def keys(self, client: Client) -> Iterator[str]:
        for number in itertools.count():
            if self.is_over.is_set():
                return
            yield f"{client.name}-{self._seed}-{number}"

    def insist(self, client: Client, send: Callable[[], Call]) -> bool:
        """Repeats a request until it succeeds, and says whether it did.

        Half of the requests that are refused are given up instead.
        """
        is_in_doubt = is_done = False
        while not self.is_over.is_set():
            call = send()
            if call.is_ok:
                is_done = True
                with self._acknowledged:
                    self._last_acknowledgement = call
                    self._acknowledged.notify_all()
                if client.rng.random() < 0.8:
                    break
            is_in_doubt |= call.outcome != "refused"
            self.is_over.wait(RETRY_S)
            if not is_in_doubt and client.rng.random() < 0.5:
                break
        return is_done

    def await_acknowledgement(self) -> Call | None:
        """Returns the moment that a client is told that its trace or campaign is saved."""
        with self._acknowledged:
            return self._last_acknowledgement if self._acknowledged.wait(10) else None
