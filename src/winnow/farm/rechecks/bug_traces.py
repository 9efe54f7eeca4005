"""Fetches the traces by which a farm's bug is looked for in another build."""

from collections.abc import Callable

from winnow.farm.client import Client
from winnow.farm.triage.records import Bug
from winnow.fixes.replaying import FailingTrace
from winnow.trace.errors import BadInputError

# Any of a bug's other shapes may be another bug, so the check of a fix replays them too.
MOST_OTHER_SHAPES = 8


def traces_of_bug(
    client: Client,
    bug: Bug,
    *,
    with_original: bool,
    other_shapes: int,
    warn: Callable[[str], None] = lambda text: None,
) -> list[FailingTrace]:
    """Its smallest result first. Raises BadInputError if there is no trace at all."""
    if bug.state == "unsorted":
        raise BadInputError(f"{bug.bug} may be several bugs (give it a trace of one, as a file)")
    job = client.status(bug.job)
    blobs = {"minimal trace": job.result}
    if with_original or job.result is None:
        blobs["original"] = job.trace
    others = _latest_of_each_other_shape(client, bug) if other_shapes and bug.shapes > 1 else []
    for other in others[:other_shapes]:
        blobs[f"result of job {other}"] = client.status(other).result
    if others[other_shapes:]:
        warn(f"Of its {len(others)} other shapes, {other_shapes} are replayed.")
    traces = []
    for name, blob in blobs.items():
        try:
            traces += [FailingTrace(name, client.fetch(blob), blob)] if blob else []
        except BadInputError as error:
            if not traces:
                raise
            warn(f"Going on without the {name}: {error}")
    return traces


def _latest_of_each_other_shape(client: Client, bug: Bug) -> list[str]:
    """Jobs, newest first, so that a shape in which the bug came back is among the first."""
    latest: dict[str, str] = {}
    for failure in client.bug(bug.bug).failures:
        if failure.shape and failure.shape != bug.shape:
            latest.setdefault(failure.shape, failure.job)
    return list(latest.values())
