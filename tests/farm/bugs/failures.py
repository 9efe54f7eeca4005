"""Jobs that have ended, put straight into the ledger."""

from typing import Any

import msgspec
from msgspec.structs import replace

from winnow.farm.model.jobs import Job
from winnow.farm.storage.access.interface import Ledger


def failure(job: str, shape: str | None, at_s: float = 100.0, **fields: Any) -> Job:
    """With no shape, it is still queued."""
    queued = Job(
        job=job,
        kind="minimize",
        target="sample",
        group="dead-link",
        invariant="blackhole",
        symptom="A frame is lost.",
        trace=f"{job.encode().hex():0>64}"[:64],
        original_inputs=2000,
        submitted_by="test",
        submitted_unix_s=at_s,
    )
    done = replace(queued, state="done", version=2, shape=shape, inputs=3, orderings=1)
    return replace(done if shape else queued, **fields)


async def save(ledger: Ledger, *jobs: Job) -> None:
    for job in jobs:
        log = f"job.{job.job}"
        await ledger.append(log, [msgspec.json.encode(job)], (await ledger.read(log)).version)
