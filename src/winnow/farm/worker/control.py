"""Finds out whether the worker or the build is at fault when a run could not be judged.

A build that hangs looks just like a machine whose loopback is broken, and one that does not start
looks like a machine that lacks a library. So the worker at once makes a *control run*: it starts a
controller that is known to be good, in a new sandbox and with no input.

1. The first control is responder.py, which needs nothing but Python. If that fails, the worker is
   unhealthy. The run is lost, and the worker takes no task until the responder runs again.
2. A run that went wrong before its first input needs a control that uses the same libraries. That
   is an earlier build of the same controller, or else the build itself. If neither starts, this
   machine may be unable to run that controller. The run is lost, and is made on another worker.
   The build may also be one that seldom starts, so that worker first starts it again and again.
   If the first worker later does start it, the build may be flaky or the machine may
   have been repaired. Nothing tells which, so that run has no verdict.

If the controls are fine, the run stands, and is never made again.
"""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.storage.access.interface import StoreError
from winnow.farm.worker import responder
from winnow.farm.worker.child_handle import ChildFailedError
from winnow.farm.worker.child_requests import ChildAnswer, RunFuzzer
from winnow.farm.worker.children import Children
from winnow.farm.worker.installer import Installer
from winnow.trace.errors import BadInputError
from winnow.trace.outcome import Reason, RunOutcome, Trouble
from winnow.trace.targets.target import Check, Target, TargetFile
from winnow.trace.topologies.generators import generate

RESPONDER = Target(
    "responder",
    ("{python}", "-I", "-S", "{here}/responder.py", "{openflow_port}"),
    check=Check(("crash",), grace_s=0.5, startup_s=10.0),
    files=(TargetFile("responder.py", Path(responder.__file__).read_bytes()),),
)
_LIMIT_S = 600.0
_LOOKS_FOR_ROOM = 8
# A build is a weak control for itself, since one that seldom starts may fail again by chance.
_STARTS_OF_THE_BUILD_ITSELF = 3
# Whatever share of its starts fail, a build fails four in a row and then makes so many and its run
# less than once in 10,000 times. One that is slow to start gets fewer.
_STARTS_OF_A_PROOF, _PROOF_WITHIN_S = 12, 120.0


class CannotStartError(ChildFailedError):
    """No build of the task's controller starts on this worker, which is otherwise healthy."""


class Confirmation(NamedTuple):
    trouble: Trouble | None  # of the machine, which kept the responder's run from being judged
    failure: bytes | None = None  # the trace, if the build met a violation as its own control


class Controls:
    def __init__(self, children: Children, installer: Installer) -> None:
        self.is_healthy = False  # whether the responder has run here, and not failed since
        self._unstarted: tuple[Target, str] | None = None  # the latest such build, and how it ended
        self._children = children
        self._installer = installer

    async def require_health(self) -> Trouble | None:
        """Raises OSError if this worker cannot run a controller just now. Returns the trouble, if
        that could not be told.
        """
        await self._children.leave()
        await self._wait_for_room()
        outcome = (await self._start(CampaignPlan(RESPONDER, generate("ring:4")))).outcome
        # A responder that only lacked CPU is no evidence that would excuse a build.
        self.is_healthy = outcome.is_judged or outcome.trouble is not None
        if not self.is_healthy:
            raise OSError(f"even a minimal controller fails there: {outcome.detail}")
        return outcome.trouble

    async def confirm(
        self, unknown: RunOutcome, plan: CampaignPlan, earlier: CampaignPlan | None
    ) -> Confirmation:
        """Returns if the `unknown` outcome of a run of `plan` stands. Raises if the run is lost."""
        trouble = await self.require_health()
        if not unknown.is_at_start or (earlier and await self._starts(earlier, in_place_of=plan)):
            return Confirmation(trouble)
        starts = [unknown]
        for _ in range(_STARTS_OF_THE_BUILD_ITSELF):
            if (answer := await self._start(plan)).outcome.is_judged:
                return Confirmation(trouble, answer.file)
            starts.append(answer.outcome)
        if not trouble and all(
            it.reason is Reason.FAILED_START and not it.trouble for it in starts
        ):
            self._unstarted = plan.target, unknown.detail
        raise CannotStartError(unknown.detail)

    def in_view_of_failed_starts(self, build: Target, outcome: RunOutcome) -> RunOutcome:
        """Takes the verdict from a build's first clean run after it had failed to start here."""
        if outcome.ending != "clean" or not self._unstarted or self._unstarted[0] != build:
            return outcome
        detail, self._unstarted = self._unstarted[1], None
        why = "the build is flaky, or its machine was repaired: it now starts there, but earlier"
        return RunOutcome(Reason.FAILED_START, f"{why} {detail}")

    async def prove_start(self, plan: CampaignPlan) -> AsyncIterator[ChildAnswer]:
        """Starts a build again and again that another machine could not start."""
        end_s = time.monotonic() + _PROOF_WITHIN_S
        for _ in range(_STARTS_OF_A_PROOF):
            if time.monotonic() < end_s:
                yield await self._start(plan)

    async def _wait_for_room(self) -> None:
        """A disk that a run has filled can take a moment to free the room of its removed files."""
        for _ in range(_LOOKS_FOR_ROOM):
            with suppress(OSError):
                self._children.sandbox.require_room()
                return
            await asyncio.sleep(0.25)
        self._children.sandbox.require_room()

    async def _starts(self, earlier: CampaignPlan, in_place_of: CampaignPlan) -> bool:
        starts = False
        with suppress(StoreError, BadInputError, ChildFailedError):  # its files may be gone
            await self._installer.provide(earlier.target)
            starts = (await self._start(earlier)).outcome.is_judged
        await self._installer.provide(in_place_of.target)
        return starts

    async def _start(self, plan: CampaignPlan) -> ChildAnswer:
        await self._children.enter_afresh("a control run")
        try:
            return await self._children.ask(
                RunFuzzer(plan, seed=0, events=0, is_control=True), _LIMIT_S
            )
        except ChildFailedError as error:
            return ChildAnswer(outcome=RunOutcome(Reason.CONTROL_FAILED, str(error)))
        finally:
            await self._children.leave()
