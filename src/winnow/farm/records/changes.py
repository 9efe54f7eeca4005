"""Knows whether the request that is being served has changed the farm's records yet.

A refusal promises that nothing has changed. Once a request has written a record, a failure of the
stores can only mean that its outcome is unknown, even if it is just a read that fails.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass


@dataclass
class Changes:
    has_written: bool = False


_current: ContextVar[Changes] = ContextVar("changes")


@contextmanager
def noting_changes() -> Iterator[Changes]:
    """Notes the writes of this block, and of the tasks that it starts, but not an inner block's."""
    token = _current.set(changes := Changes())
    try:
        yield changes
    finally:
        _current.reset(token)


def note_a_write() -> None:
    _current.get(Changes()).has_written = True
