"""Puts an old build inside a target, so that its replicas can begin as that build.

The old build's files join the target's own, in a folder. So whatever stores or sends a target, such
as a trace or a farm, carries both builds and need not know it.
"""

from msgspec import UNSET
from msgspec.structs import replace

from winnow.trace.flaws import FlawError
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import OLD_BUILDS_FOLDER, Target


def upgraded_from(old: Target | None, target: Target) -> Target:
    """Returns the target with this old build, or with none, in place of any that it had."""
    files = target.own_files
    if old is None:
        return replace(target, files=files, upgrade_from=UNSET) if target.upgrade_from else target
    files += tuple(replace(it, path=f"{OLD_BUILDS_FOLDER}/{it.path}") for it in old.files)
    return replace(target, files=files, upgrade_from=replace(old, files=()))


def check_upgrade(old: Target, target: Target) -> None:
    """Raises FlawError unless a machine of the old build can be started again as the new one."""
    before, after = Layout(old), Layout(target)
    differences = {
        "replicas and machines": before.groups != after.groups,
        "processes": _places_of(before) != _places_of(after),
        "ports": (before.channels, old.openflow) != (after.channels, target.openflow),
        "switches": (old.p4runtime, old.gnmi) != (target.p4runtime, target.gnmi),
    }
    if old.upgrade_from or old.judge:
        raise FlawError((), "the old build holds yet another build")
    if what := next((what for what, differs in differences.items() if differs), ""):
        raise FlawError((), f"the two builds have different {what} (declare the same in both)")


def _places_of(layout: Layout) -> object:
    owners = {port: process.name for port, process in layout.owners.items()}
    return {name: each.on for name, each in layout.processes.items()}, owners, layout.controller
