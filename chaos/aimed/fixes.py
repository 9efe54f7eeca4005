"""A bug that was found fixed gets another failure, which was recorded before the fix."""

import time

from chaos import material
from chaos.client import Client
from chaos.stage import Stage

_PATIENCE_S = 900


def submit_an_old_failure_of_a_fixed_bug(stage: Stage) -> None:
    """The load's own editor reports the fix, since only one client may set a bug's notes."""
    target = f"fixed-{stage.rng.getrandbits(32)}"
    specimen = material.tripwire_specimen(stage.rng, wires=1, flaps=1)
    with stage.load.guest("fixer") as client:
        for label in (f"{target}-before", f"{target}-after"):
            job = stage.load.submit_job(specimen, label, target)
            deadline_s = time.monotonic() + _PATIENCE_S
            while not _is_in_a_checked_bug(client, job):
                if time.monotonic() > deadline_s:
                    raise TimeoutError(f"job {job} never came to be in a bug that was checked")
                time.sleep(2)


def _is_in_a_checked_bug(client: Client, job: str | None) -> bool:
    looks = map(client.follow, client.list_bugs().bugs)
    return any(job in look.failures and "check" in look.notes for look in looks)
