"""Notes which files a run has read outside its build, and whether they have changed. It also
names those that its machines have shared.
"""

import os
from collections import defaultdict
from pathlib import Path

from winnow.builds.records import UnfrozenFiles
from winnow.builds.store import PROVIDED_VARIABLE
from winnow.builds.working_trees import cut_to_fit, first_change, unfrozen_among
from winnow.testbed.deployment import Deployment

_LATER_CODE = (
    "this was not the recorded build: the controller read {}, which has changed since (undo the "
    "change, or test today's code with --target; a trace keeps only `files` and the bundle)"
)
_UNSEEN_CODE = (
    "the violation stayed away, but the controller may have read code that has changed since the "
    "recording, and Winnow cannot see its files: {} (test today's code with --target)"
)


def unfrozen_files(deployment: Deployment) -> UnfrozenFiles | None:
    """What a failing recording has read outside its build. Its replays are then traced even in real
    time, as they must also be if the timekeeper has helped this run.
    """
    if not deployment.options.notes_opened_files or deployment.target.unfrozen:
        return None
    read = unfrozen_among(deployment.clock.opened_files(), deployment.workspace.folder)
    return cut_to_fit(read) if read.hashes or deployment.clock.has_helped else None


def shared_files(deployment: Deployment) -> list[str]:
    """Warns of the first file that two machines have written, where real ones would each have had
    their own. It may be meant as a lease, so the verdict stands.
    """
    writers: defaultdict[Path, set[int]] = defaultdict(set)
    for member in deployment.supervisor.members:
        for path in () if member.spec.image else deployment.clock.outlets_of(member.id):
            writers[path].add(member.id.machine)
    folders = deployment.workspace.here, *deployment.workspace.view.places.values(), Path("/tmp")
    shared = (path for path, machines in writers.items() if len(machines) > 1)
    return [
        f"several machines have written {path.name}, which they share only under Winnow "
        "(if each should have its own, keep it in {state_dir})"
        for path in shared
        if any(map(path.is_relative_to, folders)) and path.is_file() and path.suffix != ".pyc"
    ][:1]


def why_later_code(deployment: Deployment) -> str:
    """Says how a run that has ended may have met later code outside its build, or is empty."""
    unfrozen, options = deployment.target.unfrozen, deployment.options
    if not (unfrozen or options.recorded_unix_s):
        return ""
    # A recording that was not traced has noted no file, so only its time is known.
    recorded = unfrozen or UnfrozenFiles(options.recorded_unix_s, {}, {})
    opened = deployment.clock.opened_files()
    if changed := first_change(recorded, opened, deployment.workspace.folder):
        deployment.recording.warn(why := _LATER_CODE.format(changed))
        return why
    # A worker has no working tree. Elsewhere, only a traced run can show that none is read.
    must_see = options.notes_opened_files and PROVIDED_VARIABLE not in os.environ
    is_blind = must_see and not (opened or unfrozen)
    return _UNSEEN_CODE.format(deployment.clock.obstacle) if is_blind else ""
