"""Reads and checks a target file, and packs and unpacks the controller's files that it names."""

import math
import os
import re
import tomllib
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path, PurePosixPath
from typing import Any, Literal

from msgspec import UNSET, Struct, UnsetType, field, structs

from winnow.builds.archive import GIT, is_gits
from winnow.builds.bundles import editable_installs_of, links_into, pack_bundle
from winnow.builds.records import MAX_BUNDLE_BYTES, write_files
from winnow.builds.secret_files import holds_credentials, is_a_private_key
from winnow.builds.working_trees import working_tree_of
from winnow.trace.blocks import MAGIC
from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError, Keys, check_choice, convert, read_text
from winnow.trace.own_folders import is_output_folder
from winnow.trace.positions import toml_line
from winnow.trace.saving import note_input
from winnow.trace.scenarios.kinds import FAULT_KINDS
from winnow.trace.targets import target as records
from winnow.trace.targets.declaration_checks import check_declarations
from winnow.trace.targets.declarations import FROM_TOPOLOGY, DeclaredInput, DeclaredInvariant
from winnow.trace.targets.image_keys import (
    WrittenNode,
    check_mounts,
    image_and_command,
    mounted_files,
    node_of,
)
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.placeholders import check_placeholders, texts_in
from winnow.trace.targets.process_tables import check_processes, own_placeholders
from winnow.trace.targets.processes import (
    ChannelSpec,
    Command,
    ProcessSpec,
    Readiness,
    RoutersSpec,
)
from winnow.trace.targets.reach import check_traffic
from winnow.trace.targets.routers import with_defaults_of_routers
from winnow.trace.targets.target import (
    HITLESS,
    INTENT,
    INVARIANTS,
    MAX_NESTED_JUDGES,
    Bundle,
    Check,
    StatePattern,
    Target,
    TargetFile,
)
from winnow.trace.targets.upgrades import check_upgrade

MAX_FILES = 20_000
MAX_FILES_BYTES = 60 * 2**20
_PROJECT = r"(?!.{101})([\w.-]+( [\w.-]+)*)?"


class _Fuzz(Struct, forbid_unknown_fields=True):
    weights: dict[str, float] = {}
    drops_per_burst: records.Count = records.DROPS_PER_BURST
    # This also finds bugs that show only while a partition is one-way, or between one pair; that
    # gain was not measured. It is off because a sound Raft without PreVote and CheckQuorum may have
    # no leader then. That is a precaution: the sample raised no alarm in 904 inputs. Turn it on if
    # the controller must work under such partitions. See journal/faults-between-processes.md.
    lasting_partial_partitions: bool = False
    # This lets hosts move while a replica is down, which reaches more races; that gain was not
    # measured. It is off because a sound controller that missed the move's one ARP would be blamed.
    # Turn it on if the controller finds such a host by itself. See journal/a-fuzzer-that-learns.md.
    finds_silent_hosts: bool = False
    commands: tuple[Command, ...] = ()


class _Judge(Struct, forbid_unknown_fields=True):
    files: tuple[str, ...] = ()


class _WrittenFingerprints(records.Fingerprints, frozen=True, forbid_unknown_fields=True):
    """The `[fingerprints]` table as it is read from a target file, where an unknown key is an
    error.

    The base class must let unknown keys through, because old traces have two that no longer exist.
    """


class _WrittenProcess(ProcessSpec, frozen=True, forbid_unknown_fields=True):
    command: tuple[str, ...] = ()
    image: str = ""  # type: ignore[assignment]
    mounts: dict[str, str] = field(default_factory=dict)
    ports: dict[str, Any] = field(default_factory=dict)  # each a framing's name, or a ChannelSpec
    # With ProcessSpec's own default, this would be left out when encoded, and a build's hash
    # change.
    ready: Readiness = Readiness()
    state: tuple[StatePattern, ...] = ()


class _WrittenRouters(RoutersSpec, frozen=True, forbid_unknown_fields=True):
    nodes: dict[str, WrittenNode] = field(default_factory=dict)  # type: ignore[assignment]


class _Document(records.Settings, frozen=True, forbid_unknown_fields=True):
    """A target file as it is parsed.

    It adds to the shared settings those keys of the file that a loaded Target holds in another
    form, or does not keep.
    """

    files: tuple[str, ...] = ()
    bundle: str = ""
    image: str = ""
    mounts: dict[str, str] = field(default_factory=dict)
    speed_when: Literal["always", "idle"] = "always"  # old files have it, and it is ignored
    process: tuple[_WrittenProcess, ...] = ()
    routers: _WrittenRouters | UnsetType = UNSET
    state: tuple[StatePattern, ...] = ()
    input: tuple[DeclaredInput, ...] = ()
    invariant: tuple[DeclaredInvariant, ...] = ()
    fingerprints: _WrittenFingerprints = _WrittenFingerprints()
    fuzz: _Fuzz = field(default_factory=_Fuzz)
    judge: _Judge = field(default_factory=_Judge)


def load_target(path: Path) -> Target:
    """Reads a target from a TOML file, or from the `target.toml` in a folder."""
    if path.is_dir():
        path = path / "target.toml"
    text = read_text(path, "target")
    try:
        table = tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        what, _, where = str(error).partition(" (at ")
        found = re.match(r"line (\d+)", where)
        line = found[1] if found else text.rstrip().count("\n") + 1
        complaint = f"this is not TOML: {what[:1].lower()}{what[1:]} (mend the syntax)"
        raise BadInputError(f"{path}:{line}: {complaint}") from error
    try:
        return _target_of(convert(with_defaults_of_routers(table), _Document), path)
    except FlawError as flaw:
        raise BadInputError(f"{path}:{toml_line(text, flaw.keys)}: {flaw}") from flaw


def unpack_files(target: Target, folder: Path) -> None:
    """Writes the controller's files, of which the target holds a copy, into a fresh folder.

    The target's commands then refer to that folder as `{here}`.
    """
    try:
        _check_files(target.files)
    except FlawError as flaw:
        raise BadInputError(f"target {target.name}: {flaw}") from flaw
    write_files(target.files, folder)


def check_target(target: Target) -> None:
    """Raises FlawError unless the parts of this target fit together, so that it can be run. The
    limits on single values are in their types, and are enforced when a target is decoded.
    """
    check_processes(target)
    check_mounts(target)
    if len(target.with_its_judges) > 1 + MAX_NESTED_JUDGES:
        raise FlawError(("recorded",), f"it holds more than {MAX_NESTED_JUDGES} judges")
    if target.judge:
        check_target(target.judge)
        if Layout(target.judge).groups != Layout(target).groups:
            raise FlawError(("recorded",), "its judge has other machines")
    if old := target.old_build:
        check_processes(old)
        check_upgrade(old, target)
        check_target(old)
    if not re.fullmatch(_PROJECT, target.project):
        remedy = "use up to 100 letters, digits, dots, dashes and single spaces"
        raise FlawError(("project",), f"{target.project!r} cannot name a project ({remedy})")
    own = own_placeholders(target)
    # The commands of another target's judge may name what this build lacks. They then fail.
    for keys, text in () if target.judge or target.judging else texts_with_placeholders(target):
        is_of_an_input = keys[0] == "input" and keys[2] != "arguments"
        drawn = [*FROM_TOPOLOGY, *target.inputs[int(keys[1])].arguments] if is_of_an_input else []
        check_placeholders(text, keys, own + drawn)
        if "{installed}" in text and not target.install:
            raise FlawError(keys, "nothing fills {installed} (add an `install` command)")
        if "{bundle}" in text and target.bundle is None:
            raise FlawError(keys, "there is no {bundle} (name the build's folder in `bundle`)")
    envs = [each.env for each in target.processes] + [each.env for each in target.nodes.values()]
    for name in (*target.env, *(name for env in envs for name in env)):
        if not re.fullmatch(r"[^=\0]+", name):
            raise FlawError(("env", name), f'"{name}" cannot name a variable (rename it)')
    for index, state in enumerate(target.states):
        _check_pattern(state.pattern, ("state", index, "pattern"))
    for index, process in enumerate(target.processes):
        _check_pattern(process.ready.log, ("process", index, "ready"))
    _check_invariants(target.check)
    check_declarations(target)
    check_weights(target.fuzz_weights)
    _check_files(target.files)


def files_named_in(text: str) -> set[str]:
    """The paths that `{here}/...` may stand for. A sign such as a space or a comma may end a path
    or belong to it, so this gives both, and the caller keeps those that are files.
    """
    paths = (
        PurePosixPath(rest[: end.start()])
        for rest in re.findall(r"\{here\}/+(?=(.{1,201}))", text)
        for end in re.finditer(r"[^\w./-]|$", rest)
    )
    return {str(path) for path in paths if not (path.is_absolute() or ".." in path.parts)}


def uses_own_keys(target: Target) -> bool:
    """Whether Winnow has to generate TLS keys for a run.

    It does if the target file turns TLS on without naming keys, or refers to {tls_cert}, {tls_key}
    or {tls_ca}.
    """
    settings = (
        (target.grpc or target.openflow).tls,
        *(each.tls for each in Layout(target).channels.values()),
    )
    texts = (text for _, text in texts_with_placeholders(target))
    return True in settings or any("{tls_" in text for text in texts)


def check_weights(weights: Mapping[str, float]) -> None:
    for kind, weight in weights.items():
        keys = ("fuzz", "weights", kind)
        check_choice(kind, FAULT_KINDS, "{} is no kind of fault", keys)
        if not 0 <= weight < math.inf:
            raise FlawError(keys, f'the weight of "{kind}" is {weight} (use 0 or more)')


def _target_of(document: _Document, path: Path) -> Target:
    folder, tables = path.parent, document.process
    settings = _fields(document, records.Settings)
    settings["name"] = document.name or path.resolve().parent.name
    settings |= image_and_command(
        folder, document.image, document.mounts, document.command, (), document.seeds
    )
    if routers := document.routers:
        nodes = {
            name: node_of(table, folder, ("routers", "nodes", name), document.seeds)
            for name, table in routers.nodes.items()
        }
        settings["routers"] = RoutersSpec(routers.files, routers.scratch, nodes, routers.forwarder)
    declared = document.check.declared + document.invariant
    invariants = document.check.invariants
    if document.check.outage_s and HITLESS not in invariants:
        invariants += (HITLESS,)
    if document.gnmi and invariants == records.DEFAULT_INVARIANTS:
        # Plain routing has no master, and knows no tenants.
        invariants = tuple(each for each in invariants if each not in ("one-master", "isolation"))
    if document.gnmi and document.gnmi.intent and INTENT not in invariants:
        invariants += (INTENT,)
    settings["check"] = structs.replace(document.check, declared=declared, invariants=invariants)
    settings |= {f"fuzz_{key}": value for key, value in structs.asdict(document.fuzz).items()}
    if document.gnmi:  # its devices pass no frame on to the manager, which so learns of no move
        settings["fuzz_weights"] = {"host-move": 0.0, **document.fuzz.weights}
    states = [structs.replace(state, process=each.name) for each in tables for state in each.state]
    target = Target(
        **settings,
        states=(*document.state, *states),
        processes=tuple(
            _process_of(each, index, folder, document.seeds) for index, each in enumerate(tables)
        ),
        inputs=document.input,
        fingerprints=records.Fingerprints(*structs.astuple(document.fingerprints)),
        bundle=_packed(folder / document.bundle, folder) if document.bundle else None,
    )
    check_target(target)
    of_judge = {*_listed_files(document.judge.files, folder, ("judge",))}
    paths = {*_listed_files(document.files, folder), *_invariant_files(target.check, folder)}
    paths.update(of_judge)
    paths.update(_listed_files(tuple(mounted_files(target, folder)), folder))
    unlisted = {*_mentioned_files(target, folder)} - paths
    kept = sorted(path for path in paths | unlisted if not is_gits(path, folder))
    judge_files = tuple(each.relative_to(folder).as_posix() for each in kept if each in of_judge)
    target = structs.replace(target, files=_pack(kept, folder), judge_files=judge_files)
    _check_secrets(target, document.files, {it.relative_to(folder).as_posix() for it in unlisted})
    return target


def _check_secrets(target: Target, globs: tuple[str, ...], unlisted: set[str]) -> None:
    """No secret gets into a trace by the way: through a wide glob, or since a command names it."""
    of_tls = (text for keys, text in texts_with_placeholders(target) if "tls" in keys)
    chosen = {PurePosixPath(each).as_posix() for each in globs}.union(*map(files_named_in, of_tls))
    for file in target.files:
        is_stray_key = file.path in unlisted and is_a_private_key(file.content)
        if (is_stray_key or holds_credentials(file.path, file.content)) and file.path not in chosen:
            raise FlawError(
                ("files",),
                f'"{file.path}" looks like a secret, and whoever gets a trace could read it (leave '
                "it out, or, if it is only for tests, add just that name to `files`)",
            )


def _process_of(
    table: _WrittenProcess, index: int, folder: Path, seeds: tuple[str, ...]
) -> ProcessSpec:
    ports = {}
    for port, written in table.ports.items():
        try:
            whole = {"framing": written} if isinstance(written, str) else written
            ports[port] = convert(whole, ChannelSpec)
        except FlawError as flaw:
            raise FlawError(("process", index, "ports", port), f'port "{port}": {flaw}') from flaw
    loaded = image_and_command(
        folder, table.image, table.mounts, table.command, ("process", index), seeds
    )
    return structs.replace(ProcessSpec(**_fields(table, ProcessSpec)), ports=ports, **loaded)


def _packed(folder: Path, targets_folder: Path) -> Bundle:
    if not folder.is_dir():
        raise FlawError(("bundle",), f"there is no folder {folder} (build or unpack it first)")
    if is_gits(folder.resolve(), Path("/")) and not is_gits(targets_folder.resolve(), Path("/")):
        raise FlawError(("bundle",), f"no trace may carry {GIT} (name another folder)")
    try:
        tree = working_tree_of(targets_folder.resolve())
        if link := tree and next(links_into(tree, folder.resolve()), None):
            raise FlawError(
                ("bundle",),
                f"{link} leads to {link.resolve()}, so a trace would not keep its build "
                "(put a copy in place of the link)",
            )
        if found := tree and next(editable_installs_of(tree, folder.resolve()), None):
            raise FlawError(
                ("bundle",),
                f"{found[0]} has Python import from {found[1]}, so a trace would not keep its "
                "build (install a copy, without --editable)",
            )
        bundle = pack_bundle(folder.resolve())
    except OSError as error:
        raise FlawError(("bundle",), f"cannot pack {folder}: {error}") from error
    if max(bundle.size_bytes, bundle.unpacked_bytes) > MAX_BUNDLE_BYTES:
        raise FlawError(("bundle",), f"a bundle holds at most {MAX_BUNDLE_BYTES >> 30} GiB")
    return bundle


def texts_with_placeholders(target: Target) -> Iterator[tuple[Keys, str]]:
    """Yields each string of the target in which Winnow fills in variables such as {replica}, for
    example the words of its commands. Each comes with the keys that lead to it in the target file.
    """
    tables = {
        "fuzz": {"commands": target.fuzz_commands},
        "check": {"members": target.check.members, "collect": target.check.collect},
        "process": target.processes,
        "input": target.inputs,
        "invariant": target.check.declared,
    }
    return texts_in(_fields(target, records.Settings) | tables)


def _fields(record: Struct, base: type[Struct]) -> dict[str, Any]:
    """The values of those fields that a record has inherited from `base`."""
    return {name: getattr(record, name) for name in base.__struct_fields__}


def _check_pattern(pattern: str, keys: Keys) -> None:
    try:
        re.compile(pattern)
    except (re.error, OverflowError, RecursionError) as error:
        remedy = r"use Python's syntax, as in 'leader is (?P<leader>\d+)'"
        raise FlawError(keys, f"this is no regular expression: {error} ({remedy})") from error


def _check_forbidden(pattern: str, keys: Keys) -> None:
    _check_pattern(pattern, keys)
    if re.search(pattern, ""):
        raise FlawError(keys, "this matches an empty line (put a word of the forbidden line in it)")
    if "\b" in pattern:
        raise FlawError(keys, r"between double quotes, \b is a backspace (use single quotes)")
    if any(escape in pattern.lower() for escape in ("\x1b", r"\x1b", r"\033", r"\u001b")):
        raise FlawError(keys, "lines are searched without their colours (match their words)")


def _check_invariants(check: Check) -> None:
    if HITLESS in check.invariants and not check.outage_s:
        remedy = "add the seconds for which hosts may be cut off, as in `outage = 0.5`"
        raise FlawError(("check", "invariants"), f"`hitless` has no limit ({remedy})")
    if not check.traffic:
        raise FlawError(("check", "traffic"), 'list a kind of traffic, such as "udp:9"')
    for index, traffic in enumerate(check.traffic):
        check_traffic(traffic, ("check", "traffic", index))
    for index, rule in enumerate(check.reach):
        check_traffic(rule.traffic, ("check", "reach", index, "traffic"))
    for index, pattern in enumerate(check.never or ()):
        _check_forbidden(pattern, ("check", "never", index))
    if isinstance(check.crash_name, str):
        _check_pattern(check.crash_name, ("check", "crash_name"))
        if re.search(check.crash_name, ""):
            remedy = "put a word of the line that names a crash in it"
            raise FlawError(("check", "crash_name"), f"this matches an empty line ({remedy})")
    for index, name in enumerate(check.invariants):
        keys = ("check", "invariants", index)
        file, _, function = name.partition(":")
        if file.endswith(".py") and function.isidentifier():
            _check_inside(file, keys)
        else:
            check_choice(name, [*INVARIANTS, "file.py:function"], "there is no invariant {}", keys)


def _check_inside(relative: str, keys: Keys) -> None:
    path = PurePosixPath(relative)
    if path.is_absolute() or ".." in path.parts or "\0" in relative or not relative:
        remedy = "move the target file up, or put a symbolic link beside it"
        raise FlawError(keys, f'"{relative}" is not inside the target\'s folder ({remedy})')


def _check_files(files: tuple[TargetFile, ...]) -> None:
    if len(files) > MAX_FILES:
        raise FlawError(("files",), f"there are more than {MAX_FILES} files (narrow the globs)")
    paths = {file.path for file in files}
    for file in files:
        _check_inside(file.path, ("files",))
        if (shown := file.path.encode(errors="replace").decode()) != file.path:
            raise FlawError(("files",), f'the name "{shown}" is not UTF-8 (rename the file)')
        parts = file.path.split("/")
        is_too_long = len(file.path) > 1024 or any(len(os.fsencode(each)) > 255 for each in parts)
        if is_too_long or "" in parts or "." in parts:
            raise FlawError(("files",), f'"{file.path[:100]}" is no plain path (rename the file)')
        if any("/".join(parts[:depth]) in paths for depth in range(1, len(parts))):
            raise FlawError(("files",), f'"{file.path}" lies inside another file')


def _listed_files(globs: tuple[str, ...], folder: Path, table: Keys = ()) -> Iterator[Path]:
    for index, pattern in enumerate(globs):
        keys = (*table, "files", index)
        _check_inside(pattern, keys)
        try:
            matches = list(_matches(folder, pattern)) if PurePosixPath(pattern).parts else [folder]
        except (ValueError, OSError) as error:
            raise FlawError(keys, f'"{pattern}" is no glob (write it like "lib/*.py")') from error
        if not matches:
            raise FlawError(keys, f'no file matches "{pattern}" in {folder} (mend or remove it)')
        for match in matches:
            for path in _all_under(match) if match.is_dir() else [match]:
                if path.is_file() and not _is_a_by_product(path, folder):
                    yield path


def _is_a_by_product(path: Path, folder: Path) -> bool:
    """Python's caches and Winnow's own outputs would make a new build of each run's folder."""
    above = path.relative_to(folder).parents[:-1]
    if any(each.name == "__pycache__" or is_output_folder(folder / each) for each in above):
        return True
    with suppress(OSError), path.open("rb") as file:  # whoever reads it next says what is wrong
        return file.read(len(MAGIC)) == MAGIC
    return False


def _matches(folder: Path, pattern: str) -> Iterator[Path]:
    """Like `glob`, but `**` goes into linked folders too, unless they are hidden or hold one of
    Python's virtual environments.
    """
    yield from folder.glob(pattern)
    parts = PurePosixPath(pattern).parts
    if "**" not in parts:
        return
    at = parts.index("**")
    for top in folder.glob("/".join(parts[:at])) if at else [folder]:
        # Packages that link to each other make countless paths to a few folders. So each folder is
        # searched for further links only once.
        waiting, searched = [top], {top.resolve()}
        for place in waiting:
            for path in sorted(place.rglob("*")):
                is_hidden = any(part.startswith(".") for part in path.relative_to(top).parts)
                if is_hidden or not _is_link_to_enter(path, (top.resolve(),)):
                    continue
                if os.path.isfile(path / "pyvenv.cfg"):  # noqa: PTH113 - it may be unreadable
                    continue
                yield from path.glob("/".join(parts[at:]))
                if path.resolve() not in searched:
                    searched.add(path.resolve())
                    waiting.append(path)


def _is_link_to_enter(path: Path, above: tuple[Path, ...]) -> bool:
    """Whether it is a link to a folder, and to none that would lead in a circle."""
    return (
        path.is_symlink()
        and path.is_dir()
        and not any(each.is_relative_to(path.resolve()) for each in (*above, path.parent.resolve()))
    )


def _all_under(folder: Path, above: tuple[Path, ...] = ()) -> Iterator[Path]:
    """Like `rglob`, but it goes into linked folders too, unless that would lead in a circle."""
    above = (*above, folder.resolve())
    for path in folder.rglob("*"):
        yield path
        if _is_link_to_enter(path, above):
            yield from _all_under(path, (*above, path.parent.resolve()))


def _invariant_files(check: Check, folder: Path) -> Iterator[Path]:
    if isinstance(check.crash_name, str):
        _check_pattern(check.crash_name, ("check", "crash_name"))
        if re.search(check.crash_name, ""):
            remedy = "put a word of the line that names a crash in it"
            raise FlawError(("check", "crash_name"), f"this matches an empty line ({remedy})")
    for index, name in enumerate(check.invariants):
        if name in INVARIANTS:
            continue
        keys = ("check", "invariants", index)
        file, _, function = name.partition(":")
        if not os.path.isfile(folder / file):  # noqa: PTH113 - Path.is_file raises on a long name
            raise FlawError(keys, f'there is no file "{file}" in {folder} (mend its name)')
        if function.encode() not in (folder / file).read_bytes():
            raise FlawError(keys, f'{file} has no function "{function}" (define it there)')
        yield folder / file


def _mentioned_files(target: Target, folder: Path) -> Iterator[Path]:
    """The files that the target's commands and settings refer to as `{here}/...`.

    They are copied into every trace, even if the target file does not list them under `files`.
    """
    for _, text in texts_with_placeholders(target):
        for relative in files_named_in(text):
            if os.path.isfile(folder / relative):  # noqa: PTH113 - as in `_invariant_files`
                yield folder / relative


def _pack(paths: list[Path], folder: Path) -> tuple[TargetFile, ...]:
    files = []
    try:
        if (size_bytes := sum(path.stat().st_size for path in paths)) > MAX_FILES_BYTES:
            raise FlawError(
                ("files",),
                f"the files take {size_bytes >> 20} MiB, and a trace carries at most "
                f"{MAX_FILES_BYTES >> 20} (put a large build in a folder, and name it in `bundle`)",
            )
        for path in paths:
            name, is_executable = path.relative_to(folder).as_posix(), path.stat().st_mode & 0o100
            note_input(path)
            files.append(TargetFile(name, path.read_bytes(), bool(is_executable)))
    except OSError as error:
        text = f"cannot read {error.filename}: {error.strerror} (mend or leave it out)"
        raise FlawError(("files",), text) from error
    _check_files(tuple(files))
    return tuple(files)
