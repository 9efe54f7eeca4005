"""Makes another build's replays comparable with the recorded ones, or refuses the build.

A target file says two things: how to run a controller, and how to judge it. Only the first may
come from the new build. Otherwise `invariants = ["crash"]`, `grace = 600` or an emptied invariant
of the user's own would each "fix" any bug, and so would a controller that never had it.
"""

import re
from operator import attrgetter

from msgspec.structs import replace

from winnow.fixes.handling import handled_as_recorded
from winnow.trace.errors import BadInputError
from winnow.trace.targets.declarations import DeclaredInvariant
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import INVARIANTS, MAX_EARLIER_BUILDS, StatePattern, Target

# The share of the smaller build's lines that the other must have too. A kindred name lowers it,
# though not to nothing, since a target file is often begun as a copy of another controller's.
_SHARED_UNDER_ONE_NAME = 0.2
_SHARED_UNDER_TWO_NAMES = 0.8
# Shorter lines, such as "return None", are common to unrelated programs.
_SHORTEST_TELLING_LINE = 20


def comparable_build(recorded: Target, build: Target) -> Target:
    """Returns `build` with the invariants of the `recorded` one, and with the same time to mend a
    broken invariant, so that both are judged alike. Raises BadInputError if the two cannot be
    compared.
    """
    if obstacle := _obstacle(recorded, build):
        raise BadInputError(f"this target cannot be compared with the trace's: {obstacle}")
    old, new = recorded.check, build.check
    check = replace(
        old,
        invariants=tuple(dict.fromkeys(old.invariants + new.invariants)),
        declared=_declared_invariants(recorded, build),
        # A build may take longer over its work. With less, inputs could come before it is ready.
        startup_s=max(old.startup_s, new.startup_s),
        warmup_s=max(old.warmup_s, new.warmup_s),
        quiet_s=old.quiet_s and max(old.quiet_s, new.quiet_s or 0.0),
    )
    return replace(
        handled_as_recorded(recorded, _with_seeds_drawn(recorded, build)),
        check=check,
        states=_states(recorded, build),
        recorded=_with_code_that_judges(recorded),
        switches=recorded.switches,
        fingerprints=recorded.fingerprints,
        fuzz_finds_silent_hosts=recorded.fuzz_finds_silent_hosts,  # it decides what counts as lost
    )


def control_for(recorded: Target, build: Target) -> Target | None:
    """Gives the old build with the longer start-up times that the new one asks for, or None if it
    asks for none.

    A longer wait at start-up (`warmup`) or for the network to go quiet (`quiet`) can hide a bug by
    itself. The old build then stops failing too, and the check is inconclusive.
    """
    judged = comparable_build(recorded, build)
    new = judged.check
    check = replace(recorded.check, startup_s=new.startup_s, warmup_s=new.warmup_s)
    control = replace(recorded, check=replace(check, quiet_s=new.quiet_s))
    return None if control == recorded else control


def _with_seeds_drawn(recorded: Target, build: Target) -> Target:
    """Has Winnow give the new build each random seed that it gave the old one. A build that pinned
    one, or no longer listed it, would never get the value that the trace names.
    """

    def unpinned(env: dict[str, str], old_env: dict[str, str]) -> dict[str, str]:
        drawn = set(recorded.drawn_seeds) - set(old_env)
        return {name: value for name, value in env.items() if name not in drawn}

    old_envs = {each.name: each.env for each in recorded.processes}
    return replace(
        build,
        env=unpinned(build.env, recorded.env),
        seeds=tuple(dict.fromkeys(build.seeds + recorded.seeds)),
        processes=tuple(
            replace(each, env=unpinned(each.env, old_envs.get(each.name, {})))
            for each in build.processes
        ),
    )


def _states(recorded: Target, build: Target) -> tuple[StatePattern, ...]:
    """Lists the patterns by which to read the new build's log, which may have been reworded.

    A recorded one is added if the new build lacks that state, since a race may wait for it. It is
    also added if an invariant rests on it, and comes last so that it has the last word on a line.
    A state that was a role stays one, since a replayed fault is aimed at whoever holds it.
    """
    roles = {each.name: each.is_timed for each in recorded.states if each.is_role}
    own = tuple(
        replace(each, is_role=True, is_timed=roles[each.name])
        if each.name in roles and each not in recorded.states
        else each
        for each in build.states
    )
    judged = {each.state for each in recorded.check.declared}
    named = {state.name for state in build.states}
    return own + tuple(
        each
        for each in recorded.states
        if each.name not in named or (each.name in judged and each not in own)
    )


def _declared_invariants(recorded: Target, build: Target) -> tuple[DeclaredInvariant, ...]:
    """Lists the user's own invariants by which to judge the new build: those of the recording,
    and then any that the new build adds.
    """
    kept = {each.name for each in recorded.check.declared}
    added = (each for each in build.check.declared if each.name not in kept)
    return *recorded.check.declared, *added


def _with_code_that_judges(recorded: Target) -> Target | None:
    """The recorded build, if its files and variables are needed to judge another."""
    check = recorded.check
    names = [name for name in check.invariants if name not in INVARIANTS]
    names += (each.name for each in check.declared if each.command)
    authors = [*map(recorded.author_of, names)]
    if check.members:
        authors.append(recorded.author_of_members)
    return recorded if any(each is recorded for each in authors) else recorded.recorded


def _obstacle(recorded: Target, build: Target) -> str:
    if not is_one_controller(recorded, build):
        return (
            f'"{build.name}" is not a build of "{recorded.name}", to judge by its name and its '
            f'files (if it is, give it `name = "{recorded.name}"`; to try the same inputs on '
            "another controller, use `winnow export` and `winnow record`)"
        )
    if len(recorded.earlier_builds) >= MAX_EARLIER_BUILDS:
        return "the trace has been passed on through too many builds (replay the first one)"
    if build.replicas != recorded.replicas:
        return (
            f"the trace was recorded with {recorded.replicas} replicas, and the target has "
            f"{build.replicas} (give a target with as many)"
        )
    if build.openflow.own_switches != recorded.openflow.own_switches:
        return "only one of them brings its own switches, whose tables cannot be judged"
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


def are_kindred(name: str, other: str) -> bool:
    """Whether two targets' names begin with one word, as "faucet-1.9.51" and "faucet-mended" do."""
    words, other_words = (re.findall(r"[^\W\d_]+", each.lower()) for each in (name, other))
    return words[:1] == other_words[:1]


def is_one_controller(recorded: Target, build: Target) -> bool:
    is_kindred = are_kindred(recorded.name, build.name)
    if _names_decide(recorded, build):
        program_of = attrgetter("command", "processes", "files")
        if is_kindred or program_of(recorded) == program_of(build):
            return True
        # A picture or a table of data says nothing against their sources, if both have it.
        if _binaries(recorded) != _binaries(build):
            return False
    least = _SHARED_UNDER_ONE_NAME if is_kindred else _SHARED_UNDER_TWO_NAMES
    return _shared(recorded, build) >= least


def _shared(recorded: Target, build: Target) -> float:
    old_lines, new_lines = _source_lines(recorded), _source_lines(build)
    return len(old_lines & new_lines) / (min(len(old_lines), len(new_lines)) or 1)


def may_be_renamed(recorded: Target, build: Target) -> bool:
    """Whether two targets could be one controller, although their names and files differ."""
    return lack_telling_sources(recorded, build) or (
        _shared(recorded, build) >= _SHARED_UNDER_ONE_NAME
    )


def lack_telling_sources(recorded: Target, build: Target) -> bool:
    are_packaged = all(each.bundle or each.install for each in (recorded, build))
    return are_packaged or _names_decide(recorded, build)


def _names_decide(recorded: Target, build: Target) -> bool:
    """Whether their files cannot show that two targets are different controllers. The builds of a
    compiled one need not look alike.
    """
    return any(_binaries(each) or not _source_lines(each) for each in (recorded, build))


def _binaries(target: Target) -> set[bytes]:
    return {file.content for file in target.files if b"\0" in file.content}


def _source_lines(target: Target) -> set[bytes]:
    """Gives the longer lines of a target's text files, by which two builds are recognized as one
    controller.
    """
    texts = (file.content for file in target.files if b"\0" not in file.content)
    lines = (line.strip() for text in texts for line in text.splitlines())
    return {line for line in lines if len(line) >= _SHORTEST_TELLING_LINE}
