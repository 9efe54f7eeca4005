"""Fetches a bug's traces from the farm, so that they can be replayed against another build."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress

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
) -> Iterator[FailingTrace]:
    """Fetches the traces to replay when looking for a bug in another build.

    First comes the bug's smallest minimized trace. Then comes the original recording, if
    `with_original`, and up to `other_shapes` minimized traces that reach the bug by other inputs.

    If one of them is gone, it raises BadInputError after giving all the others. A check that lacks
    a trace can still find the bug, but cannot call it fixed.
    """
    if bug.state == "unsorted":
        raise BadInputError(f"{bug.bug} may be several bugs (give it a trace of one, as a file)")
    job = client.status(bug.job)
    first, name = (job.result, "minimal trace") if job.result else (job.trace, "original")
    assert first is not None
    yield FailingTrace(name, client.fetch(first), first)
    blobs = {"original": job.trace} if with_original and job.result else {}
    others = _latest_of_each_other_shape(client, bug) if other_shapes and bug.shapes > 1 else []
    for other in others[:other_shapes]:
        blobs[f"result of job {other}"] = client.status(other).result
    if others[other_shapes:]:
        warn(f"Of its {len(others)} other shapes, {other_shapes} are replayed.")
    gone = []
    for name, blob in blobs.items():
        try:
            yield from [FailingTrace(name, client.fetch(blob), blob)] if blob else []
        except BadInputError as error:
            gone.append(f"its {name} cannot be replayed: {error}")
    if gone:
        raise BadInputError(f"{gone[0]} (submit it again, or give `winnow fixed` an --original)")


def fetch_bundles(client: Client, traces: Iterable[FailingTrace]) -> None:
    """Downloads the large builds that these traces name, so that they can be replayed here.

    If one is gone, its replays say so.
    """
    for trace in traces:
        with suppress(BadInputError):
            client.fetch_bundle_of(trace.data)


def _latest_of_each_other_shape(client: Client, bug: Bug) -> list[str]:
    """The newest job for each other sequence of inputs that has led to this bug.

    They are given newest first, so that the way in which a bug came back is replayed early.
    """
    latest: dict[str, str] = {}
    for failure in client.bug(bug.bug).failures:
        if failure.shape and failure.shape != bug.shape:
            latest.setdefault(failure.shape, failure.job)
    return list(latest.values())
