"""Fetches a bug's traces from the farm, so that they can be replayed against another build."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress

from winnow.farm.bugs.records import Bug, Failure
from winnow.farm.client import Client
from winnow.fixes.comparable import misfit
from winnow.fixes.replaying import FailingTrace
from winnow.fixes.reports import FixReport, Source
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import build_of
from winnow.trace.targets.projects import is_one_project
from winnow.trace.targets.target import Target

# Any of a bug's other shapes may be another bug, so the check of a fix replays them too.
MOST_OTHER_SHAPES = 8
_MOST_OTHER_BUILDS = 8


def traces_of_bug(
    client: Client,
    bug: Bug,
    *,
    with_original: bool,
    other_shapes: int,
    to_check: Target | None = None,
    warn: Callable[[str], None] = lambda text: None,
) -> Iterator[FailingTrace]:
    """Fetches the traces to replay when looking for a bug in another build.

    First comes the bug's smallest minimized trace. Then comes the original recording, if
    `with_original`, and up to `other_shapes` minimized traces that reach the bug by other inputs.
    For the check of one build (`to_check`), the bug's failures in other builds come last, and
    then the best of each bug that was merged into it, and each result by which it has come back.

    If one of them is gone, it raises BadInputError after giving all the others. A check that lacks
    a trace can still find the bug, but cannot call it fixed. The exception is a bug that the fix of
    another has set apart by its result alone, since the retention had deleted its original. That
    result stands in for the original here too, as it did there (leftovers.py).
    """
    if bug.state == "unsorted":
        raise BadInputError(f"{bug.bug} may be several bugs (give it a trace of one, as a file)")
    job = client.status(bug.job)
    first, name = (job.result, "minimal trace") if job.result else (job.trace, "original")
    best = (
        FailingTrace(name, client.fetch(first), first) if first else _packed_trace_of(client, bug)
    )
    # A merge may have joined the bugs of two projects, and the other's traces can still be tried.
    gone = []
    if to_check and bug.other_targets and (obstacle := _obstacle(best, to_check)):
        gone.append(f"its {name} cannot be replayed: {obstacle} (`winnow split` undoes the merge)")
    else:
        yield best
    blobs = {"original": job.trace} if with_original and job.result else {}
    failures = client.bug(bug.bug).failures if bug.failures > 1 else []
    failures = [each for each in failures if not each.is_packed]
    others = _latest_of_each_other_shape(failures, bug) if other_shapes else []
    sources: dict[str, Source] = {}
    for other in others[:other_shapes]:
        name = f"result of job {other}"
        blobs[name], sources[name] = client.status(other).result, Source(other, is_other_road=True)
    if others[other_shapes:]:
        warn(f"Of its {len(others)} other shapes, {other_shapes} are replayed.")
    samples: set[str] = set()
    for failure in _of_other_builds(failures, bug, to_check) if to_check else ():
        if failure.job not in others[:other_shapes]:
            its = client.status(failure.job)
            name = f"failure in {failure.build} of job {its.job}"
            blobs[name], sources[name] = its.result if failure.shape else its.trace, Source(its.job)
            if its.job not in (*bug.merged_jobs, *bug.returns):
                samples.add(name)
    for its in map(client.status, (*bug.merged_jobs, *bug.returns) if to_check else ()):
        if (blob := its.result or its.trace) not in (first, *blobs.values()):
            is_other_road = bool(its.result) and its.shape != bug.shape
            name = f"{'result' if is_other_road else 'failure'} of job {its.job}"
            blobs[name], sources[name] = blob, Source(its.job, is_other_road)
    for name, blob in blobs.items():
        if not blob:
            continue
        try:
            trace = FailingTrace(name, client.fetch(blob), blob, sources.get(name, Source()))
        except BadInputError as error:
            if name == "original" and bug.split_unix_s is not None:
                warn("Its original was deleted before it became a bug, so it is not replayed.")
                continue
            advice = "submit it again, or give `winnow fixed` an --original"
            advice += ", which may be its result if no copy is left" if name == "original" else ""
            gone.append(f"its {name} cannot be replayed: {error} ({advice})")
            continue
        obstacle = _obstacle(trace, to_check) if to_check else ""
        if not obstacle:
            yield trace
        elif name in samples:  # it only shows the bug again, with replicas or inputs that are gone
            warn(f"The {name} is left out: {obstacle}.")
        else:
            gone.append(f"its {name} cannot be replayed: {obstacle} (`winnow split` takes it out)")
    if gone:
        raise BadInputError(gone[0])


def _packed_trace_of(client: Client, bug: Bug) -> FailingTrace:
    """A failure of a bug that was split off with nothing but packed ones."""
    for trace in client.duplicates(bug.bug, limit=1).traces:
        return FailingTrace("original", client.fetch(trace))
    raise BadInputError(f"the retention has deleted every trace of bug {bug.bug}")


def _obstacle(trace: FailingTrace, build: Target) -> str:
    recorded = trace.cover.header.target
    if recorded.project and build.project and not is_one_project(recorded, build):
        return f'it is of the project "{recorded.project}"'
    return misfit(recorded, build)


def failing_jobs(report: FixReport, bug: Bug) -> list[str]:
    """The jobs whose traces failed on the new build."""
    return sorted({it.source.job or bug.job for it in report.comparisons if it.new.reproduced})


def has_open_look_alike(client: Client, bug: Bug) -> bool:
    """Whether another open bug has its kind of violation. A search for this one would find that."""
    own = client.bug(bug.bug).bug.bug
    others = (each for each in client.bugs().bugs if each.bug != own and each.state != "unsorted")
    return any(each.group == bug.group and not each.is_closed for each in others)


def fetch_bundles(client: Client, traces: Iterable[FailingTrace]) -> None:
    """Downloads the large builds that these traces name, so that they can be replayed here.

    If one is gone, its replays say so.
    """
    for trace in traces:
        with suppress(BadInputError):
            client.fetch_bundle_of(trace.data)


def _latest_of_each_other_shape(failures: list[Failure], bug: Bug) -> list[str]:
    """The newest job for each other sequence of inputs that has led to this bug.

    They are given newest first, so that the way in which a bug came back is replayed early.
    """
    latest: dict[str, str] = {}
    for failure in failures:
        if failure.shape and failure.shape != bug.shape:
            latest.setdefault(failure.shape, failure.job)
    return list(latest.values())


def _of_other_builds(failures: list[Failure], bug: Bug, to_check: Target) -> list[Failure]:
    """Picks one failure for each of the latest builds that have a result of this bug, and for the
    build that is being checked. The build of the bug's best job needs none.

    A shape is only words, such as "link A down". A bug may come back by the same shape, and yet in
    another place or with other timing, so that its first result no longer shows it.
    """

    def rank(failure: Failure) -> tuple[bool, ...]:
        return failure.job != bug.job, failure.shape != bug.shape, not failure.shape

    latest: dict[str, Failure] = {}
    for failure in sorted(failures, key=rank):
        if failure.build:
            latest.setdefault(failure.build.digest, failure)
    own = latest.pop(build_of(to_check).digest, None)
    others = [each for each in latest.values() if each.shape == bug.shape and each.shape]
    picked = [each for each in (own, *others) if each and each.job != bug.job]
    return picked[:_MOST_OTHER_BUILDS]
