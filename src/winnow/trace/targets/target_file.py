"""Reads and checks the target file, and packs and unpacks the files that it names."""

import math
import os
import re
import tomllib
from collections.abc import Iterator, Mapping
from pathlib import Path, PurePosixPath
from typing import Annotated, Literal

from msgspec import Meta, Struct, field, structs

from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError, Keys, convert, read_text, suggestion
from winnow.trace.hashing import is_blob_id
from winnow.trace.positions import toml_line
from winnow.trace.scenarios.kinds import FAULT_KINDS
from winnow.trace.seeds import VariableName
from winnow.trace.targets.bundles import MAX_BUNDLE_BYTES, pack_bundle
from winnow.trace.targets.declaration_checks import check_declarations, declared_texts
from winnow.trace.targets.declarations import DeclaredInput, DeclaredInvariant
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.placeholders import check_placeholders
from winnow.trace.targets.process_tables import (
    ProcessTable,
    check_processes,
    own_placeholders,
    process_texts,
    processes_in,
    states_in,
)
from winnow.trace.targets.processes import OpenFlowSpec
from winnow.trace.targets.reach import check_traffic
from winnow.trace.targets.target import (
    DROPS_PER_BURST,
    INVARIANTS,
    Bundle,
    Check,
    Fingerprints,
    Peers,
    StatePattern,
    Switches,
    Target,
    TargetFile,
)

MAX_REPLICAS = 64
MAX_FILES = 20_000
MAX_FILES_BYTES = 60 * 2**20


class _Fuzz(Struct, forbid_unknown_fields=True):
    weights: dict[str, float] = {}
    drops_per_burst: int = DROPS_PER_BURST
    lasting_partial_partitions: bool = False
    finds_silent_hosts: bool = False
    commands: tuple[tuple[str, ...], ...] = ()


class _WrittenFingerprints(Fingerprints, frozen=True, forbid_unknown_fields=True):
    """A file may have no other keys. An older trace has two that are no longer read."""


class _Document(Struct, forbid_unknown_fields=True):
    command: tuple[str, ...] = ()
    name: str = ""
    replicas: int = 1
    files: tuple[str, ...] = ()
    bundle: str = ""
    install: tuple[str, ...] = ()
    prepare: tuple[str, ...] = ()
    logs: tuple[str, ...] = ()
    speed: Annotated[float, Meta(ge=1, le=100)] = 1.0  # these two are of old files: old_speed.py
    speed_when: Literal["always", "idle"] = "always"
    env: dict[str, str] = {}
    seeds: tuple[VariableName, ...] = ()
    process: tuple[ProcessTable, ...] = ()
    machines: dict[str, int] = {}
    lists: dict[str, str] = {}
    openflow: OpenFlowSpec = OpenFlowSpec()
    peers: Peers = Peers()
    state: tuple[StatePattern, ...] = ()
    input: tuple[DeclaredInput, ...] = ()
    invariant: tuple[DeclaredInvariant, ...] = ()
    check: Check = Check()
    switches: Switches = Switches()
    fingerprints: _WrittenFingerprints = _WrittenFingerprints()
    fuzz: _Fuzz = field(default_factory=_Fuzz)


def load_target(path: Path) -> Target:
    """From a target file, or from a folder that holds a `target.toml`."""
    if path.is_dir():
        path = path / "target.toml"
    text = read_text(path, "target")
    try:
        table = tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        what, _, where = str(error).partition(" (at ")
        found = re.match(r"line (\d+)", where)
        line = found[1] if found else text.rstrip().count("\n") + 1
        raise BadInputError(
            f"{path}:{line}: this is not TOML: {what[:1].lower()}{what[1:]} (mend the syntax)"
        ) from error
    try:
        return _target_of(convert(table, _Document), path)
    except FlawError as flaw:
        line = toml_line(text, flaw.keys, near=_text_at(table, flaw.keys))
        raise BadInputError(f"{path}:{line}: {flaw}") from flaw


def unpack_files(target: Target, folder: Path) -> None:
    """Writes the target's files into a fresh folder, which then serves as `{here}`."""
    try:
        _check_files(target.files)
    except FlawError as flaw:
        raise BadInputError(f"target {target.name}: {flaw}") from flaw
    folder.mkdir(parents=True, exist_ok=True)
    for file in target.files:
        path = folder / file.path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(file.content)
        path.chmod(0o755 if file.executable else 0o644)


def check_target(target: Target) -> None:
    """Raises FlawError, with the keys of the target file, unless this target can be run."""
    if not 1 <= target.replicas <= MAX_REPLICAS:
        raise FlawError(("replicas",), f"choose between 1 and {MAX_REPLICAS} replicas")
    check_processes(target)
    own = own_placeholders(target)
    for keys, text in texts_with_placeholders(target):
        check_placeholders(text, keys, own)
        if "{installed}" in text and not target.install:
            raise FlawError(keys, "nothing fills {installed} (add an `install` command)")
        if "{bundle}" in text and target.bundle is None:
            raise FlawError(keys, "there is no {bundle} (name the build's folder in `bundle`)")
    if target.bundle is not None:
        _check_bundle(target.bundle)
    if not all(target.fuzz_commands):
        raise FlawError(("fuzz", "commands"), "a command is empty (remove it)")
    for name in (*target.env, *(name for each in target.processes for name in each.env)):
        if not re.fullmatch(r"[^=\0]+", name):
            raise FlawError(("env", name), f'"{name}" cannot name a variable (rename it)')
    for index, state in enumerate(target.states):
        _check_pattern(state.pattern, ("state", index, "pattern"))
    for index, process in enumerate(target.processes):
        _check_pattern(process.ready.log, ("process", index, "ready"))
    _check_limits(target)
    _check_invariants(target.check)
    check_declarations(target)
    check_weights(target.fuzz_weights)
    _check_files(target.files)


def files_named_in(text: str) -> list[str]:
    return re.findall(r"\{here\}/(\w[\w./-]{0,200})", text)


def uses_own_keys(target: Target) -> bool:
    """Whether Winnow has to make the keys behind {tls_cert}, {tls_key} and {tls_ca}."""
    settings = (target.openflow.tls, *(each.tls for each in Layout(target).channels.values()))
    texts = (text for _, text in texts_with_placeholders(target))
    return True in settings or any("{tls_" in text for text in texts)


def check_weights(weights: Mapping[str, float]) -> None:
    for kind, weight in weights.items():
        keys = ("fuzz", "weights", kind)
        if kind not in FAULT_KINDS:
            raise FlawError(keys, f'"{kind}" is no kind of fault ({suggestion(kind, FAULT_KINDS)})')
        if not 0 <= weight < math.inf:
            raise FlawError(keys, f'the weight of "{kind}" is {weight} (use 0 or more)')


def _target_of(document: _Document, path: Path) -> Target:
    if not (document.command or document.process):
        raise FlawError((), 'the key "command" is missing (add it, or a [[process]])')
    target = Target(
        name=document.name or path.resolve().parent.name,
        command=document.command,
        replicas=document.replicas,
        prepare=document.prepare,
        env=document.env,
        peers=document.peers,
        states=document.state + states_in(document.process),
        processes=processes_in(document.process),
        machines=document.machines,
        lists=document.lists,
        openflow=document.openflow,
        inputs=document.input,
        check=structs.replace(
            document.check, declared=document.check.declared + document.invariant
        ),
        switches=document.switches,
        fingerprints=Fingerprints(
            document.fingerprints.periodic, document.fingerprints.not_periodic
        ),
        fuzz_weights=document.fuzz.weights,
        fuzz_drops_per_burst=document.fuzz.drops_per_burst,
        fuzz_lasting_partial_partitions=document.fuzz.lasting_partial_partitions,
        fuzz_finds_silent_hosts=document.fuzz.finds_silent_hosts,
        fuzz_commands=document.fuzz.commands,
        install=document.install,
        logs=document.logs,
        seeds=document.seeds,
        speed=document.speed,
        bundle=_packed(path.parent / document.bundle) if document.bundle else None,
    )
    check_target(target)
    folder = path.parent
    paths = {
        *_listed_files(document.files, folder),
        *_invariant_files(target.check, folder),
        *_mentioned_files(target, folder),
    }
    return structs.replace(target, files=_pack(sorted(paths), folder))


def _packed(folder: Path) -> Bundle:
    if not folder.is_dir():
        raise FlawError(("bundle",), f"there is no folder {folder} (build or unpack it first)")
    try:
        return pack_bundle(folder.resolve())
    except OSError as error:
        raise FlawError(("bundle",), f"cannot pack {folder}: {error}") from error


def _check_bundle(bundle: Bundle) -> None:
    if not is_blob_id(bundle.blob_id):
        raise FlawError(("bundle",), "the bundle's id is no hash")
    if not all(
        0 <= size <= MAX_BUNDLE_BYTES for size in (bundle.size_bytes, bundle.unpacked_bytes)
    ):
        raise FlawError(("bundle",), f"a bundle holds at most {MAX_BUNDLE_BYTES >> 30} GiB")


def _text_at(table: object, keys: Keys) -> str:
    for key in keys:
        if isinstance(table, dict):
            table = table.get(key)
        elif isinstance(table, list) and isinstance(key, int):
            table = table[key]
    return table if isinstance(table, str) else ""


def texts_with_placeholders(target: Target) -> Iterator[tuple[Keys, str]]:
    yield from ((("command", index), word) for index, word in enumerate(target.command))
    yield from ((("prepare", index), word) for index, word in enumerate(target.prepare))
    yield from ((("install", index), word) for index, word in enumerate(target.install))
    yield from ((("logs", index), path) for index, path in enumerate(target.logs))
    for index, command in enumerate(target.fuzz_commands):
        yield from ((("fuzz", "commands", index), word) for word in command)
    yield from ((("env", name), value) for name, value in target.env.items())
    yield from process_texts(target)
    yield from declared_texts(target)


def _check_pattern(pattern: str, keys: Keys) -> None:
    try:
        re.compile(pattern)
    except (re.error, OverflowError, RecursionError) as error:
        raise FlawError(
            keys,
            f"the pattern is no regular expression: {error} "
            "(use Python's syntax, as in 'leader is (?P<leader>\\d+)')",
        ) from error


def _check_limits(target: Target) -> None:
    for key, seconds in (("grace", target.check.grace_s), ("startup", target.check.startup_s)):
        if not 0 < seconds < math.inf:
            raise FlawError(("check", key), f'"{key}" is {seconds} (give seconds, above 0)')
    for key, seconds in (("quiet", target.check.quiet_s or 0), ("warmup", target.check.warmup_s)):
        if not 0 <= seconds < math.inf:
            raise FlawError(("check", key), f'"{key}" is out of range (give seconds, 0 or more)')
    if target.fuzz_drops_per_burst < 0:
        raise FlawError(("fuzz", "drops_per_burst"), "choose 0 or more drops")
    if not 1 <= target.switches.tables <= 254:
        raise FlawError(("switches", "tables"), "choose between 1 and 254 tables")
    if not 1 <= target.switches.table_size < 2**32:
        raise FlawError(("switches", "table_size"), "choose a table size from 1 to 2^32 - 1")


def _check_invariants(check: Check) -> None:
    if not check.traffic:
        raise FlawError(("check", "traffic"), 'list a kind of traffic, such as "udp:9"')
    for index, traffic in enumerate(check.traffic):
        check_traffic(traffic, ("check", "traffic", index))
    for index, rule in enumerate(check.reach):
        if rule.traffic is not None:
            check_traffic(rule.traffic, ("check", "reach", index, "traffic"))
    for index, name in enumerate(check.invariants):
        keys = ("check", "invariants", index)
        file, _, function = name.partition(":")
        if file.endswith(".py") and function.isidentifier():
            _check_inside(file, keys)
        elif name not in INVARIANTS:
            remedy = suggestion(name, [*INVARIANTS, "file.py:function"])
            raise FlawError(keys, f'there is no invariant "{name}" ({remedy})')


def _check_inside(relative: str, keys: Keys) -> None:
    path = PurePosixPath(relative)
    if path.is_absolute() or ".." in path.parts or "\0" in relative or not relative:
        raise FlawError(
            keys,
            f'"{relative}" is not inside the target\'s folder '
            "(move the target file up, or put a symbolic link beside it)",
        )


def _check_files(files: tuple[TargetFile, ...]) -> None:
    if len(files) > MAX_FILES:
        raise FlawError(("files",), f"there are more than {MAX_FILES} files (narrow the globs)")
    paths = {file.path for file in files}
    for file in files:
        _check_inside(file.path, ("files",))
        parts = file.path.split("/")
        if len(file.path) > 1024 or any(
            part in ("", ".") or len(os.fsencode(part)) > 255 for part in parts
        ):
            raise FlawError(("files",), f'"{file.path[:100]}" is no plain path (rename the file)')
        if any("/".join(parts[:depth]) in paths for depth in range(1, len(parts))):
            raise FlawError(("files",), f'"{file.path}" lies inside another file')


def _listed_files(globs: tuple[str, ...], folder: Path) -> Iterator[Path]:
    for index, pattern in enumerate(globs):
        keys = ("files", index)
        _check_inside(pattern, keys)
        try:
            matches = list(folder.glob(pattern)) if PurePosixPath(pattern).parts else [folder]
        except (ValueError, OSError) as error:
            raise FlawError(
                keys, f'"{pattern}" is no glob (write it like "lib/**/*.py")'
            ) from error
        if not matches:
            raise FlawError(keys, f'no file matches "{pattern}" in {folder} (mend or remove it)')
        for match in matches:
            inside = match.rglob("*") if match.is_dir() else [match]
            yield from (
                path for path in inside if _is_worth_copying(path.relative_to(folder), path)
            )


def _is_worth_copying(relative: Path, path: Path) -> bool:
    return path.is_file() and not {"__pycache__", ".git"}.intersection(relative.parts)


def _invariant_files(check: Check, folder: Path) -> Iterator[Path]:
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
    """A file that is named as `{here}/...` is plainly needed, whether or not it is listed."""
    for _, text in texts_with_placeholders(target):
        for relative in files_named_in(text):
            if ".." not in PurePosixPath(relative).parts and (folder / relative).is_file():
                yield folder / relative


def _pack(paths: list[Path], folder: Path) -> tuple[TargetFile, ...]:
    try:
        size_bytes = sum(path.stat().st_size for path in paths)
        if size_bytes > MAX_FILES_BYTES:
            raise FlawError(
                ("files",),
                f"the files take {size_bytes >> 20} MiB, and a trace carries at most "
                f"{MAX_FILES_BYTES >> 20} (put a large build in a folder, and name it in `bundle`)",
            )
        files = tuple(
            TargetFile(
                path.relative_to(folder).as_posix(),
                path.read_bytes(),
                executable=bool(path.stat().st_mode & 0o100),
            )
            for path in paths
        )
    except OSError as error:
        raise FlawError(
            ("files",), f"cannot read {error.filename}: {error.strerror} (mend or leave it out)"
        ) from error
    _check_files(files)
    return files
