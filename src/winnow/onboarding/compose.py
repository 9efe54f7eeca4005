"""Writes a target file from the services of a Compose file, and names what it leaves out.

The service that listens for OpenFlow becomes the replica. Each other gets a machine of its own.
"""

import os
import re
import shlex
from pathlib import Path
from typing import Any
from urllib.parse import quote

import msgspec
import regex  # type: ignore[import-untyped]
import tomli_w
import yaml  # type: ignore[import-untyped]
from msgspec import Struct

from winnow.builds.images import settings_of
from winnow.trace.errors import BadInputError
from winnow.trace.flaws import read_text
from winnow.trace.targets.image_keys import ENTRY_POINT
from winnow.trace.targets.placeholders import literal
from winnow.trace.topologies.yaml_text import load_as_text

OPENFLOW_PORTS = (6653, 6633)

_VARIABLE = regex.compile(
    r"\$\$|\$\w+|\$\{\w+(?::?-(?P<default>(?&balanced))|(?&balanced))\}"
    r"(?(DEFINE)(?P<balanced>(?:[^{}]|\{(?&balanced)\})*+))"
)
_SIGNS_IN_A_FILES_NAME = str.maketrans("/:", "+=")  # no image's name has these, so no two collide
_OVER_A_NETWORK = ("NET_ADMIN", "NET_RAW", "NET_BROADCAST")
_PORT = re.compile(r"(?:.*:)?(\d+)(?:/tcp|/udp)?")


class _Service(Struct):
    """The keys of a service that are carried over."""

    image: str = ""
    build: Any = None
    entrypoint: str | list[str] | None = None
    command: str | list[str] | None = None
    environment: dict[str, str | None] | list[str] | None = None
    ports: list[str | dict[str, str]] = []
    expose: list[str] = []
    volumes: list[str | dict[str, Any]] = []
    depends_on: list[str] | dict[str, dict[str, Any] | None] = []
    healthcheck: dict[str, Any] = {}
    deploy: dict[str, Any] = {}
    scale: str = "1"
    networks: list[str] | dict[str, dict[str, Any] | None] = []
    cap_add: list[str] = []
    privileged: str = ""
    sysctls: dict[str, str] | list[str] = {}


class ComposeFile:
    def __init__(self, path: Path, targets_folder: Path) -> None:
        self.left_out: list[str] = []
        self.to_save: dict[str, str] = {}  # the command that makes each image's file, by its name
        self._path, self._folder = path, targets_folder.resolve()
        try:
            whole = load_as_text(read_text(path, "Compose"))
            listed = whole.get("services") if isinstance(whole, dict) else None
            tables = msgspec.convert(listed or {}, dict[str, dict[str, Any]])
            self._services = msgspec.convert(tables, dict[str, _Service])
        except (yaml.YAMLError, msgspec.ValidationError, RecursionError) as error:
            raise BadInputError(f"{path}: this is no Compose file: {error}") from error
        self._leave_out_what_runs_once()
        if not self._services:
            raise BadInputError(f"{path}: it has no `services` (name a Compose file)")
        for name, table in tables.items():
            if others := [key for key in table if key not in _Service.__struct_fields__]:
                self.left_out.append(f"{name}: {', '.join(others)}")
        self.left_out += [key for key in ("configs", "secrets", "include") if key in whole]
        if isinstance(networks := whole.get("networks"), dict):
            self.left_out += [
                f"the settings of the network {it}" for it in networks if networks[it]
            ]

    def _leave_out_what_runs_once(self) -> None:
        """A process that exits has crashed, so such a service cannot be one."""
        once = {
            name
            for each in self._services.values()
            if isinstance(each.depends_on, dict)
            for name, terms in each.depends_on.items()
            if (terms or {}).get("condition") == "service_completed_successfully"
        }
        self.left_out += [f"{name}: it runs once (make it a `prepare`)" for name in sorted(once)]
        self._services = {name: it for name, it in self._services.items() if name not in once}
        for each in self._services.values():
            each.depends_on = [name for name in each.depends_on if name not in once]

    def target_text(self, replicas: int) -> str:
        ports = {name: self._ports_of(name) for name in self._services}
        listeners = [name for name in ports if ports[name] & {*OPENFLOW_PORTS}]
        needed = {name for each in self._services.values() for name in each.depends_on}
        controller = (listeners or [name for name in ports if name not in needed] or [*ports])[0]
        has_openflow = listeners or re.search("6653|6633|(?i:openflow)", str(self._services))
        if not has_openflow:
            self.left_out.append(
                "no service lists port 6653, so no switch calls one, and only crashes are judged "
                "(add your invariants, or list that port)"
            )
        elif not listeners:
            self.left_out.append(f"no service lists port 6653, so {controller} is taken to have it")
        self.left_out += [f"{name}: switches call only {controller}" for name in listeners[1:]]
        port = next((each for each in OPENFLOW_PORTS if each in ports[controller]), 6653)
        ports[controller].discard(port)
        replicas = replicas if replicas > 1 else self._copies_of(controller)
        document: dict[str, Any] = {"name": self._folder.name, "replicas": replicas}
        document["openflow"] = {"port": port} if has_openflow else {"own_switches": True}
        if not has_openflow:
            document["check"] = {"invariants": ["crash", "exception"]}
        if machines := {_plain(it): self._copies_of(it) for it in ports if it != controller}:
            document["machines"] = machines
        processes = [self._process(name, ports[name], name == controller) for name in ports]
        notes = [f"Written from {self._path.name}. docs/images.md explains the keys."]
        notes += [f"Not carried over: {each}" for each in self.left_out]
        comments = "".join(f"# {' '.join(note.split())}\n" for note in notes)
        return f"{comments}\n{tomli_w.dumps(document | {'process': processes})}"

    def _process(self, name: str, ports: set[int], is_controller: bool) -> dict[str, Any]:
        service = self._services[name]
        command = self._words(name, service.command)
        if service.entrypoint is not None:
            command = self._words(name, service.entrypoint) + command
        elif service.command is not None:
            command.insert(0, ENTRY_POINT)
        if _plain(name) != name:
            self.left_out.append(f"{name}: its host name is now {_plain(name)}")
        table = {
            "name": _plain(name),
            "on": "" if is_controller else _plain(name),
            "image": self._image_file(name),
            "command": command,
            "needs": [*map(_plain, service.depends_on)],
            "env": self._env_of(name),
            "ports": {f"{_plain(name)}_{port}": {"port": port} for port in sorted(ports)},
            "mounts": dict(filter(None, (self._mount(name, each) for each in service.volumes))),
            "ready": self._readiness(name),
            "net_admin": self._is_admin(name),
            "sysctls": self._sysctls_of(name),
            "networks": self._networks_of(name),
        }
        return {key: value for key, value in table.items() if value}

    def _copies_of(self, name: str) -> int:
        service = self._services[name]
        self.left_out += [f"{name}: deploy.{key}" for key in service.deploy if key != "replicas"]
        count = self._filled(name, str(service.deploy.get("replicas", service.scale)))
        if not re.fullmatch("[1-9][0-9]?", count):
            raise BadInputError(f'{self._path}: {name} has "{count}" replicas (give 1 or more)')
        if count != "1":
            self.left_out.append(f"{name}: its name leads others only to the first of its replicas")
        return int(count)

    def _is_admin(self, name: str) -> bool:
        service = self._services[name]
        rights = {each.upper().removeprefix("CAP_") for each in service.cap_add}
        rights |= {"ALL"} if _is_true(service.privileged) else set()
        beyond = sorted(rights - {*_OVER_A_NETWORK, "NET_BIND_SERVICE"})
        self.left_out += [f"{name}: the capability {it}, beyond its network" for it in beyond]
        return not rights.isdisjoint({*_OVER_A_NETWORK, "SYS_ADMIN", "ALL"})

    def _sysctls_of(self, name: str) -> dict[str, str]:
        written = self._services[name].sysctls
        if isinstance(written, list):
            written = dict(each.partition("=")[::2] for each in written)
        kept = {key: self._filled(name, it) for key, it in written.items() if key[:4] == "net."}
        self.left_out += [f"{name}: the sysctl {key}" for key in written if key not in kept]
        return kept

    def _networks_of(self, name: str) -> list[str]:
        if not any(each.networks for each in self._services.values()):
            return []
        networks = self._services[name].networks
        if len(networks) > 1:
            self.left_out.append(f"{name}: it has one interface and address for all its networks")
        for network, settings in networks.items() if isinstance(networks, dict) else ():
            self.left_out += [f"{name}: its {key} on {network}" for key in settings or ()]
        return [*networks] or ["default"]

    def _image_file(self, name: str) -> str:
        service, project = self._services[name], self._path.resolve().parent.name.lower()
        image = self._filled(name, service.image) or f"{project}-{name}"
        file = image_file(image)
        if not (self._folder / file).exists():
            verb = "build" if service.build is not None else "pull"
            get = shlex.join(["docker", "compose", "-f", str(self._path), verb, name])
            save = shlex.join(["docker", "save", "-o", os.path.relpath(self._folder / file), image])
            self.to_save[file] = f"{get} && {save}"
        return file

    def _ports_of(self, name: str) -> set[int]:
        service, file = self._services[name], self._folder / self._image_file(name)
        exposed = settings_of(file).exposed_ports if file.exists() else None
        ports = set()
        for each in (*service.ports, *service.expose, *(exposed or ())):
            text = self._filled(name, each if isinstance(each, str) else each.get("target", ""))
            if found := _PORT.fullmatch(text):
                ports.add(int(found[1]))
            else:
                self.left_out.append(f"{name}: the ports {text}")
        if not ports and any(name in each.depends_on for each in self._services.values()):
            self.left_out.append(
                f"{name}: it lists no port, so others cannot call it (add `ports`)"
            )
        return ports

    def _env_of(self, name: str) -> dict[str, str]:
        env = self._services[name].environment or {}
        if isinstance(env, list):
            pairs = (each.partition("=") for each in env)
            env = {key: value if sign else None for key, sign, value in pairs}
        self.left_out += [f"{name}: the value of {key}" for key in env if env[key] is None]
        return {key: literal(self._filled(name, it)) for key, it in env.items() if it is not None}

    def _mount(self, name: str, volume: str | dict[str, Any]) -> tuple[str, str] | None:
        kind = ""
        if not isinstance(volume, str):
            kind, mode = volume.get("type", ""), "ro" if _is_true(volume.get("read_only")) else ""
            if options := volume.get("volume"):
                self.left_out.append(f"{name}: the options {options} of {volume.get('target')}")
            volume = f"{volume.get('source', '')}:{volume.get('target', '')}:{mode}"
        parts = self._filled(name, volume).split(":")
        source, place = parts[:2] if parts[1:] else ("", parts[0])
        if "ro" in ",".join(parts[2:]).split(","):
            self.left_out.append(f"{name}: that {place} is read-only")
        if "nocopy" in ",".join(parts[2:]).split(","):
            self.left_out.append(f"{name}: that {place} begins empty")
        if kind not in ("", "volume", "bind"):
            self.left_out.append(f"{name}: the {kind} at {place}")
            return None
        if kind != "bind" and not source.startswith(("/", ".", "~")):
            if source and sum(source in str(it.volumes) for it in self._services.values()) > 1:
                self.left_out.append(f"{name}: it shares the volume {source} with no other service")
            return place, f"{{data_dir}}/{_plain(source or place)}"
        path = Path(os.path.normpath(self._path.resolve().parent / source))
        if not path.exists() or not path.is_relative_to(self._folder):
            self.left_out.append(
                f"{name}: the volume {source}, which is not in the target's folder"
            )
            return None
        return place, f"{{here}}/{literal(path.relative_to(self._folder).as_posix())}"

    def _readiness(self, name: str) -> dict[str, list[str]]:
        check = self._services[name].healthcheck
        match None if _is_true(check.get("disable")) else check.get("test"):
            case ["CMD", *words]:
                return {"command": self._words(name, [*map(str, words)])}
            case ["CMD-SHELL", str(script)] | str(script):
                return {"command": self._words(name, ["sh", "-c", script])}
        return {}

    def _words(self, name: str, written: str | list[str] | None) -> list[str]:
        if not isinstance(written, str):
            return [literal(self._filled(name, word)) for word in written or ()]
        try:
            return [*map(literal, shlex.split(self._filled(name, written)))]
        except ValueError as error:
            raise BadInputError(f"{self._path}: the command of {name}: {error}") from error

    def _filled(self, name: str, text: str) -> str:
        """Puts in the defaults of variables. Their real values may be secrets."""

        def value_of(found: re.Match[str]) -> str:
            if found[0] == "$$":
                return "$"
            if (note := f"{name}: the value of {found[0]}") not in self.left_out:
                self.left_out.append(note)
            return self._filled(name, found["default"] or "")

        return str(_VARIABLE.sub(value_of, text))


def image_file(image: str) -> str:
    return quote(image, safe="/:@").translate(_SIGNS_IN_A_FILES_NAME) + ".tar"


def _is_true(written: object) -> bool:
    return str(written).lower() in ("true", "yes")


def _plain(name: str) -> str:
    return re.sub(r"[^A-Za-z0-9_-]", "-", name).strip("-")
