"""How commands reach a farm. `main.py` reports the farm's refusals for all of them."""

import math
import time
import uuid
from collections.abc import Callable
from typing import TYPE_CHECKING, Annotated, Literal, TypeVar

import typer

from winnow.cli.output import invocation, note

if TYPE_CHECKING:
    from winnow.farm.client import Client

RETRY_S = 5.0
# A farm that has not answered yet may have a mistyped address, so it is waited for only this long.
# That is time enough for coordinators to start again, as all do at once after a restore.
FIRST_ANSWER_S = 30.0

Answer = TypeVar("Answer")


def connect() -> "Client":
    """A client of the farm that WINNOW_URL names, with the token in WINNOW_TOKEN."""
    from winnow.farm.client import Client

    client = Client.from_environment()
    client.priority = "urgent" if invocation.is_urgent else "normal"
    return client


def patiently(ask: Callable[[], Answer], within_s: float = math.inf) -> Answer:
    """Repeats a question for as long as the farm refuses it. It is for commands that wait."""
    from winnow.farm.client import RefusedError, TokenError

    give_up_s = time.monotonic() + within_s
    while True:
        try:
            return ask()
        except TokenError:
            raise
        except RefusedError as error:
            if time.monotonic() >= give_up_s:
                raise
            note(f"still waiting: {error}")
            time.sleep(RETRY_S)


def _given_or_new(key: str) -> str:
    invocation.key = key or uuid.uuid4().hex
    return invocation.key


def _note_priority(priority: str) -> str:
    invocation.is_urgent = priority == "urgent"
    return priority


PriorityOption = Annotated[
    Literal["normal", "urgent"],
    typer.Option(callback=_note_priority, help="On a farm, urgent work goes before your team's."),
]
_KEY_HELP = "A request that is repeated with the same key takes effect only once."
KeyOption = Annotated[str, typer.Option(callback=_given_or_new, show_default=False, help=_KEY_HELP)]
