"""Puts a build under a judge, so that its replays can be compared with another build's.

A target file holds both. The *build* is what runs: the commands of its processes, with their files
and variables. The *judge* is how it is tested: the invariants and their code, the patterns of
states, the log files, the commands of the inputs, and what the first input waits for. If each build
brought its own judge, `invariants = []` would fix any bug. judging.py chooses the judges.

How the network behaves, `grace`, `outage`, the seeds and the build that the replicas are upgraded
from are always the recording's, whoever judges. But a trace that failed before any upgrade shows a
bug of the build that its replicas began as, so another build takes the place of that one.
"""

import re

from msgspec import UNSET
from msgspec.structs import replace

from winnow.builds.records import Image
from winnow.replay.plan import stored_plan
from winnow.trace.errors import BadInputError
from winnow.trace.events import Trace
from winnow.trace.file import Cover
from winnow.trace.targets.declarations import DeclaredInput
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.processes import ProcessSpec, Readiness
from winnow.trace.targets.projects import may_be_compared
from winnow.trace.targets.target import (
    INVARIANTS,
    Check,
    Judging,
    ReplacedCommands,
    StatePattern,
    Target,
)
from winnow.trace.targets.upgrades import upgraded_from

_IDLE = ("sh", "-c", "while sleep 100000; do :; done")


def build_to_run(trace: Trace | Cover, build: Target) -> Target:
    """The target with which a replay of this trace tests `build`."""
    judged = comparable_build(trace.header.target, build)
    return upgraded_from(None, judged) if _ran_only_old_build(trace) else judged


def failed_build(trace: Trace | Cover) -> Target:
    """The build whose bug the trace shows."""
    old = trace.header.target.old_build
    if old and _ran_only_old_build(trace):
        return replace(old, name=trace.header.target.name, project=trace.header.target.project)
    return trace.header.target


def _ran_only_old_build(trace: Trace | Cover) -> bool:
    plan = stored_plan(trace) if trace.header.target.upgrade_from else None
    has_none = plan is not None and all(it.line.do != "controller-upgrade" for it in plan.cues)
    return has_none or trace.summary.ran_only_old_build


def comparable_build(recorded: Target, build: Target) -> Target:
    """Returns `build` under the judge that its `judging` asks for, by default the `recorded` one.

    Raises BadInputError if the trace cannot be replayed on it.
    """
    if obstacle := _obstacle_to(recorded, build):
        raise BadInputError(f"this target cannot be compared with the trace's: {obstacle}")
    build = upgraded_from(recorded.old_build, build)
    asked, own = build.judging or Judging(), _with_seeds_drawn(recorded, replace(build, judge=None))
    judges = {"recorded": recorded, "own": own, "named": build.judge or own}
    judge, interface, started = judges[asked.by], judges[asked.interface], own.processes
    author = _with_variables_of(own, judge.author) if interface is not judge else judge.author
    if asked.start != "own":
        started = _started_as(judges[asked.start], own, recorded)
    inputs, commands = _inputs(recorded, interface), _replaced_commands(recorded, interface)
    states = _states(recorded, interface, build)
    is_read_in_full = _telling_sources(recorded, own) <= _telling_sources(recorded, interface)
    is_as_it_asks = is_read_in_full and (started, inputs, commands) == (
        own.processes,
        _inputs(recorded, own),
        _replaced_commands(recorded, own),
    )
    may_not_fit = "recorded" in (asked.interface, asked.start) and not is_as_it_asks
    judging = replace(asked, commands=commands, may_not_fit=may_not_fit)
    judged = replace(
        _with_code_of(author, own),
        check=_check(recorded, judge, build),
        states=states,
        inputs=inputs,
        lists=judge.lists | own.lists,
        logs=_joined(interface.logs, recorded.logs),
        processes=tuple(_with_logs_of((interface, recorded), each) for each in started),
        judging=UNSET,
        switches=recorded.switches,
        fingerprints=recorded.fingerprints,
        fuzz_finds_silent_hosts=recorded.fuzz_finds_silent_hosts,  # it decides what counts as lost
    )
    return judged if judged == recorded else replace(judged, judging=judging)


def with_time_to_start(check: Check, *others: Target) -> Check:
    """A build may take longer over its work, and with less time its inputs could come too soon."""
    for other in (each.check for each in others):
        check = replace(
            check,
            startup_s=max(check.startup_s, other.startup_s),
            warmup_s=max(check.warmup_s, other.warmup_s),
            quiet_s=check.quiet_s and max(check.quiet_s, other.quiet_s or 0.0),
        )
    return check


def _joined(*lists: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(dict.fromkeys(each for items in lists for each in items))


def _check(recorded: Target, judge: Target, build: Target) -> Check:
    """A built-in invariant costs a run no time, so all that either build names are judged."""
    named = _joined(recorded.check.invariants, judge.check.invariants, build.check.invariants)
    return replace(
        with_time_to_start(recorded.check, judge, build),
        invariants=tuple(it for it in named if it in (*INVARIANTS, *judge.check.functions)),
        declared=judge.check.declared,
        members=judge.check.members,
        collect=build.check.collect,
        never=judge.check.never,
        outage_s=recorded.check.outage_s or judge.check.outage_s or build.check.outage_s,
    )


def _with_variables_of(build: Target, judge: Target) -> Target:
    """A variable may say where the build keeps what the judge looks at. One that the build has
    dropped stays, since the judge may need it.
    """
    envs = {each.name: each.env for each in build.processes}
    processes = (replace(it, env=it.env | envs.get(it.name, {})) for it in judge.processes)
    lists = {name: build.lists.get(name, text) for name, text in judge.lists.items()}
    changed = replace(judge, env=judge.env | build.env, lists=lists, processes=tuple(processes))
    # `judging` marks it as a mix of two targets, whose placeholders need not all be its own.
    return judge if changed == judge else replace(changed, judging=Judging())


def _with_code_of(judge: Target, build: Target) -> Target:
    """Gives a build what the judge's commands and functions need. Files that the judge lists as its
    own replace the build's. Otherwise any file may be part of it, so it comes along whole.
    """
    if judge.judge_files:
        paths = {*judge.judge_files, *build.judge_files}
        files = [file for file in build.files if file.path not in paths]
        files += (file for file in judge.files if file.path in paths)
        if {*files} != {*build.files}:
            build = replace(build, files=tuple(files))
    with_files = bool(judge.install or not judge.judge_files)
    are_alike = _surroundings(judge, with_files) == _surroundings(build, with_files)
    is_needed = judge.check.runs_code and not are_alike
    return replace(build, judge=judge if is_needed else None)


def _surroundings(target: Target, with_files: bool) -> object:
    """All of a target that can bear on what one of its commands does."""
    variables = target.env, target.lists, [(each.name, each.env) for each in target.processes]
    files = ({*target.files}, target.prepare_commands, target.routers) if with_files else None
    return variables, target.bundle, target.install, files


def _with_logs_of(judges: tuple[Target, ...], process: ProcessSpec) -> ProcessSpec:
    known = [it.logs for each in judges for it in each.processes if it.name == process.name]
    return replace(process, logs=_joined(*known)) if known else process


def _states(recorded: Target, judge: Target, build: Target) -> tuple[StatePattern, ...]:
    """A new judge has the recorded patterns too, so that it can read both builds' logs. They come
    last, and have the last word on a line. A role stays one, since faults are aimed at its holder.
    """
    roles = {each.name: each.is_timed for each in recorded.states if each.is_role}
    its_own = (
        replace(each, is_role=True, is_timed=roles[each.name]) if each.name in roles else each
        for each in judge.states
        if each not in recorded.states and each.process in ("", *Layout(build).processes)
    )
    return *(each for each in its_own if each not in recorded.states), *recorded.states


def _telling_sources(recorded: Target, judge: Target) -> set[object]:
    """The patterns and logs from which a judge learns of roles, and of what invariants rest on."""
    names = {*recorded.roles, *(each.state for each in recorded.check.declared if each.state)}
    sources: set[object] = set()
    for target in (recorded, judge) if names else ():
        sources |= {(it.name, it.pattern, it.process) for it in target.states if it.name in names}
        sources |= {*target.logs, *(log for each in target.processes for log in each.logs)}
    return sources


def _inputs(recorded: Target, judge: Target) -> tuple[DeclaredInput, ...]:
    """The recorded inputs with the judge's commands. What each should bring about stays."""

    def carried_out(old: DeclaredInput) -> DeclaredInput:
        new = next(each for each in judge.inputs if each.name == old.name)
        is_same = (new.command, new.undo, new.on) == (old.command, old.undo, old.on)
        return old if is_same else replace(new, reach=old.reach)

    return tuple(map(carried_out, recorded.inputs))


def _replaced_commands(recorded: Target, judge: Target) -> ReplacedCommands:
    """Pairs the `[fuzz]` commands that have gone with those that have come, since they have no
    names. Each is paired with none if their numbers differ.
    """
    gone = [each for each in recorded.fuzz_commands if each not in judge.fuzz_commands]
    come = [each for each in judge.fuzz_commands if each not in recorded.fuzz_commands]
    if come and len(come) != len(gone):
        return tuple((each, ()) for each in gone)
    earlier = recorded.judging.commands if recorded.judging else ()  # if it is a saved replay's
    return *earlier, *zip(gone, come, strict=False)


def _started_as(judge: Target, build: Target, recorded: Target) -> tuple[ProcessSpec, ...]:
    """The build's processes, with the judge's `ready` and `needs`.

    Only a process that both builds have may hold the first input back, or one that such a process
    needs. If a new one needs another that is not awaited, it would start too early, so it idles.
    """
    new, old = Layout(build).processes, Layout(recorded).processes
    known = {name: each for name, each in Layout(judge).processes.items() if name in old}
    needed = list(known)
    for name in needed:
        needed += [each for each in new[name].needs if each not in needed]
    is_any_unawaited = any(it.ready != Readiness() for it in new.values() if it.name not in needed)

    def started(process: ProcessSpec) -> ProcessSpec:
        if process.name not in needed:
            is_early = is_any_unawaited and any(each not in needed for each in process.needs)
            command = _IDLE if is_early else process.command
            return replace(process, ready=Readiness(), command=command)
        if (its := known.get(process.name)) is None:
            return process
        port = its.ready.port if its.ready.port in new[process.name].ports else ""
        needs = tuple(each for each in process.needs if each in its.needs or each not in known)
        return replace(process, ready=replace(its.ready, port=port), needs=needs)

    return tuple(map(started, build.processes))


def _with_seeds_drawn(recorded: Target, build: Target) -> Target:
    """Has Winnow give the new build each random seed that it gave the old one. A build that pinned
    one, or no longer listed it, would never get the value that the trace names.
    """

    def unpinned(env: dict[str, str], old_env: dict[str, str]) -> dict[str, str]:
        drawn = set(recorded.drawn_seeds) - set(old_env)
        return {name: value for name, value in env.items() if name not in drawn}

    def unpinned_image(image: Image | None, old: Image | None) -> Image | None:
        pinned = old.variables if old else {}
        kept = {name: value for name, value in pinned.items() if name in recorded.seeds}
        return image and replace(image, variables=kept | unpinned(image.variables, pinned))

    old_envs = {each.name: each.env for each in recorded.processes}
    old_images = {each.name: each.image for each in recorded.processes}
    return replace(
        build,
        env=unpinned(build.env, recorded.env),
        image=unpinned_image(build.image, recorded.image),
        seeds=tuple(dict.fromkeys(build.seeds + recorded.seeds)),
        processes=tuple(
            replace(
                each,
                env=unpinned(each.env, old_envs.get(each.name, {})),
                image=unpinned_image(each.image, old_images.get(each.name)),
            )
            for each in build.processes
        ),
    )


def _obstacle_to(recorded: Target, build: Target) -> str:
    """Says why a trace of `recorded` cannot be replayed on `build`, or gives "" if it can."""
    if not ((build.judging or Judging()).is_of_any_project or may_be_compared(recorded, build)):
        return (
            f'"{build.filed_under}" is not a build of "{recorded.filed_under}" (if it is, give it '
            f'`project = "{recorded.filed_under}"`; to try the same inputs on another controller, '
            "use `winnow export` and `winnow record`)"
        )
    return misfit(recorded, build) or (misfit(recorded, build.judge) if build.judge else "")


def _misfit_of_switches(recorded: Target, build: Target) -> str:
    """A bug must not go away because the switches have changed, or are judged otherwise."""
    if build.protocol is not recorded.protocol:
        return f"it speaks {build.protocol.name}, and the trace is in {recorded.protocol.name}"
    if recorded.gnmi and build.gnmi:
        if build.gnmi.persistent != recorded.gnmi.persistent:
            return "only the devices of one of them keep their configuration through a reboot"
        if recorded.gnmi.intent and not build.gnmi.intent:
            return "it names no `intent` under [gnmi]"
    if (old := recorded.p4runtime) and (new := build.p4runtime):
        if bool(old.preloaded) != bool(new.preloaded):
            return "only the switches of one of them are `preloaded`"
        if [it for it in old.tables if it in new.tables] != [
            it for it in new.tables if it in old.tables
        ]:
            return "its `tables` under [p4runtime] are in another order"
        if old.cpu_port not in (None, new.cpu_port):
            return "it has another `cpu_port` under [p4runtime]"
        pairs = (old.actions, new.actions), (old.fields, new.fields), (old.defaults, new.defaults)
        changed = [
            name for was, now in pairs for name in was if now.get(name, was[name]) != was[name]
        ]
        changed += (it for it in old.first | new.first if old.first.get(it) != new.first.get(it))
        for name in (*changed, *(each for each in old.tables if each in new.unrelated)):
            return f'it maps "{name}" otherwise under [p4runtime]'
    return ""


def misfit(recorded: Target, build: Target) -> str:
    """Names something that a trace of `recorded` needs and `build` lacks, if there is any."""
    if build.replicas != recorded.replicas:
        return (
            f"the trace was recorded with {recorded.replicas} replicas, and the target has "
            f"{build.replicas} (give a target with as many)"
        )
    if build.openflow.own_switches != recorded.openflow.own_switches:
        return "only one of them brings its own switches, whose tables cannot be judged"
    if obstacle := _misfit_of_switches(recorded, build):
        return obstacle
    if build.peers.framing != recorded.peers.framing:
        return (
            f'its replicas\' framing is "{build.peers.framing}" and was "{recorded.peers.framing}",'
            " so their messages could not be put in the recorded order"
        )
    for name in {each.name for each in recorded.inputs} - {each.name for each in build.inputs}:
        return f'it does not declare the input "{name}"'
    for state in {each.state for each in recorded.check.declared}:
        if _groups_of(state, recorded) != _groups_of(state, build):
            return f'an invariant rests on its state "{state}", which is gone or has other groups'
    old, new = Layout(recorded), Layout(build)
    for name, process in old.processes.items():
        if name not in new.processes or new.processes[name].on != process.on:
            return f'it has no process "{name}", so a fault of that process would do nothing'
    for port, channel in old.channels.items():
        if port not in new.channels or replace(new.channels[port], tls=channel.tls) != channel:
            return f'its port "{port}" is gone or framed otherwise, so faults on it would differ'
    return "" if old.groups == new.groups else "its [machines] are not those of the trace"


def _groups_of(state: str, target: Target) -> set[frozenset[str]]:
    patterns = (each.pattern for each in target.states if each.name == state)
    return {frozenset(re.compile(pattern).groupindex) for pattern in patterns}
