"""Has two machines read a trace, so that no search rests on one machine's account of it. No I/O.

A survey gives two things. The *outline* lists the trace's inputs for the search, and the *study*
holds their lines for the workers. A machine that could choose either could have honest machines
certify inputs of its own making, such as a command, which then runs wherever the result is
replayed. Both follow from the trace alone, so two honest machines give the same.

Two machines survey at once. If their outlines differ, a third is asked, and so on until two agree.
"""

from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from winnow.farm.messages import Place, Survey
from winnow.farm.scheduling.census import MACHINES_TO_CERTIFY, Census
from winnow.minimize.outline import Outline


@dataclass(frozen=True)
class Account:
    """What one worker has made of the trace."""

    maker: Place
    outline: Outline
    study: str | None

    def agrees_with(self, other: "Account") -> bool:
        return self.outline == other.outline or _rounded(self.outline) == _rounded(other.outline)


def _rounded(outline: Outline) -> bytes:
    """Two machines' libraries may round the last bit of a guess differently."""
    inputs = tuple(replace(it, suspicion=round(it.suspicion, 6)) for it in outline.inputs)
    in_order = msgspec.to_builtins(replace(outline, inputs=inputs), order="deterministic")
    return msgspec.msgpack.encode(in_order)


class Surveys:
    """The surveys of one job that are under way, and those that no other has confirmed yet."""

    def __init__(self, trace: str, census: Census) -> None:
        self._trace = trace
        self._census = census
        self._running: list[tuple[Survey, Place]] = []
        self._unconfirmed: list[Account] = []

    @property
    def running(self) -> int:
        return len(self._running)

    @property
    def missing(self) -> int:
        """How many more surveys should start now."""
        needed = 2 if self._needs_two and not self._accounts else 1
        return max(needed - self.running, 0)

    @property
    def barred(self) -> frozenset[str]:
        places = [*(place for _, place in self._running), *(it.maker for it in self._accounts)]
        return self._census.full(places, 1, 2, ())

    @property
    def is_hopeless(self) -> bool:
        """Whether all the farm's machines have read the trace, each in a way of its own."""
        has_enough = len(self._accounts) >= MACHINES_TO_CERTIFY and not self.running
        return has_enough and not self._census.has_others_than(self.barred)

    def hand_out(self, place: Place) -> Survey:
        self._running.append((Survey(self._trace), place))
        return self._running[-1][0]

    def surveyor_of(self, survey: Survey) -> Place:
        return next(place for each, place in self._running if each is survey)

    def end(self, survey: Survey) -> None:
        self._running = [each for each in self._running if each[0] is not survey]

    def note(self, account: Account) -> None:
        self._unconfirmed.append(account)

    def witness_of(self, account: Account) -> Account | None:
        """An earlier survey that confirms this one. With nobody else to ask, it confirms itself."""
        others = (each for each in self._accounts if each.agrees_with(account))
        return next(others, None if self._needs_two else account)

    @property
    def _accounts(self) -> list[Account]:
        return [it for it in self._unconfirmed if it.maker.machine not in self._census.revoked]

    @property
    def _needs_two(self) -> bool:
        return self._census.can_spread(2, ())
