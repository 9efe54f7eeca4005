"""A bug that was found fixed gets another failure, which was recorded before the fix."""

import time

from chaos import material
from chaos.client import Client
from chaos.history import FLOOD_TARGET
from chaos.stage import Stage

_PATIENCE_S = 900


def submit_an_old_failure_of_a_fixed_bug(stage: Stage) -> None:
    """The load's editor waits meanwhile, since its next check would call the bug fixed again."""
    name = f"fixed-{stage.rng.getrandbits(32)}"
    specimen = material.tripwire_specimen(stage.rng, wires=1, flaps=1)

    def submit(when: str) -> str:
        """A client may give up after a refusal, so this tries again under another label."""
        labels = (f"{name}-{when}-{number}" for number in range(20))
        jobs = (stage.load.submit_job(specimen, it, f"{FLOOD_TARGET}-{name}") for it in labels)
        return next(filter(None, jobs))

    with stage.load.editing, stage.load.guest("fixer") as client:
        client.edit(_await_the_bug_of(client, submit("before")), "check", name)
        _await_the_bug_of(client, submit("after"))


def _await_the_bug_of(client: Client, job: str) -> str:
    deadline_s = time.monotonic() + _PATIENCE_S
    while time.monotonic() < deadline_s:
        for bug in client.list_bugs().bugs:
            if job in client.follow(bug).failures:
                return bug
        time.sleep(2)
    raise TimeoutError(f"job {job} was never listed under a bug")
