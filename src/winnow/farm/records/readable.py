"""Keeps the ledger readable, since every coordinator reads all of it at each start.

To encode a record does not check it. An infinite float is written as `null`, and a text may be
longer than its field allows. Either would fail only when it is read back, and then for ever.
"""

from contextlib import suppress

import msgspec
from msgspec.structs import replace

from winnow.farm.model.jobs import Job
from winnow.farm.storage.access.interface import MAX_APPEND_BYTES
from winnow.trace.errors import BadInputError

UNREADABLE = (msgspec.DecodeError, UnicodeError, RecursionError)


def encode_readable(record: msgspec.Struct) -> bytes:
    """Encodes a record as JSON. Raises BadInputError if it could not be read back."""
    try:
        data = msgspec.json.encode(record)
        msgspec.json.decode(data, type=type(record))
    except UNREADABLE as error:
        raise BadInputError(f"the farm cannot keep a record of this: {error}") from error
    if len(data) > MAX_APPEND_BYTES:
        raise BadInputError(f"the farm cannot keep a record of this: it takes {len(data):,} bytes")
    return data


def salvage_job(job_id: str, record: bytes, before: Job | None, flaw: str) -> Job:
    """Makes the best of a job's record that is in the ledger although it cannot be read.

    Each field that can be read is taken, and the others stay as they were in the record `before`.
    A job that was open ends as `failed`, since it may have lost what it needs. The outcome depends
    only on the ledger, so it is the same at every coordinator.
    """
    job = before or Job(
        job=job_id, kind="minimize", target="", group=job_id, submitted_by="", submitted_unix_s=0.0
    )
    job = replace(job, version=job.version + bool(before))
    values: dict[str, msgspec.Raw] = {}
    with suppress(*UNREADABLE):
        values = msgspec.json.decode(record, type=dict[str, msgspec.Raw])
    for field in msgspec.structs.fields(Job):
        with suppress(KeyError, *UNREADABLE):
            value = msgspec.json.decode(values[field.name], type=field.type)
            job = replace(job, **{field.name: value})
    return replace(
        job,
        job=job_id,
        state="failed" if job.is_open else job.state,
        reason=f"its record in the ledger cannot be read in full: {flaw}",
        owner=None,
    )
