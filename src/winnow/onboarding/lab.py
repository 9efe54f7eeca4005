"""Writes a target from a containerlab file. The file itself stays the topology.

Each node that is no host becomes a router under `[routers.nodes]`, and runs:

    a node of FRR     each of its daemons as a process, by frr.sh
    any other         its container's command, as the process "main"
    then either       the commands under its `exec`, as the process "exec"

What would change how the lab forwards, and cannot be honoured, is refused. The rest is only named.
"""

import os
import re
import shlex
from collections import defaultdict
from ipaddress import IPv4Address, IPv4Network
from pathlib import Path
from typing import Any

import tomli_w

from winnow.onboarding import frr
from winnow.onboarding.compose import image_file
from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError, listing, read_text
from winnow.trace.targets.image_keys import ENTRY_POINT, IDLE
from winnow.trace.targets.placeholders import literal
from winnow.trace.topologies.containerlab import LabNode, read_lab, without_addresses
from winnow.trace.topologies.drawings import topology_of

_SCRIPTS = "winnow"  # the folder for frr.sh and its like, beside the target file
_KINDS_OF_FRR, _BRIDGES = ("frr", "frrouting"), ("bridge", "ovs-bridge")
# These have no bearing on a run, or a router has what they ask for anyway.
_IDLE_KEYS = {"group", "type", "position", "image-pull-policy", "auto-remove", "restart-policy"}
_IDLE_KEYS |= {"privileged", "cap-add", "enforce-startup-config", "runtime", "link-apply-mode"}
_HARMLESS_KEYS = {"ports", "mgmt-ipv6", "memory", "cpu", "cpu-set", "shm-size", "healthcheck"}
_HARMLESS_KEYS |= {
    "startup-delay",
    "wait-for",
    "dns",
    "aliases",
    "user",
    "credentials",
    "certificate",
}
_OF_THE_CONTAINER = re.compile(r"(/var)?/run(/.*)?|/var/log(/.*)?|(/usr)?/lib/modules")
_DROPS_THE_DEFAULT = re.compile(r"ip (-[46] )?r\w* del\w* default( via \S+)?( dev eth0)?")
_KERNELS_TIMERS = re.compile(r"stp_state 1|brctl stp \S+ on|802\.3ad")
_PORTS = {"bgp": {"port": 179, "framing": "bgp"}, "bfd": {"port": 3784, "framing": "bfd"}}
_UNKNOWN_RECOVERY_S = 420  # BGP's default hold time, and its wait before it connects again
_ENDINGS = ["controller-crash", "controller-stop"]


class LabImport:
    def __init__(self, path: Path, targets_folder: Path, uses_images: bool) -> None:
        """Raises BadInputError with all that cannot be honoured."""
        self.to_save: dict[str, str] = {}  # the command that makes each image's file, by its name
        self.to_mend: list[str] = []  # the target cannot run until then
        self._path, self._folder, self._uses_images = path, targets_folder.resolve(), uses_images
        self._left_out, self._refused = (
            defaultdict[str, list[str]](list),
            defaultdict[str, list[str]](list),
        )
        self._grace_s = 30
        try:
            self._lab = lab = read_lab(read_text(path, "containerlab"))
            topology = topology_of(lab.drawing())
        except FlawError as flaw:
            raise BadInputError(f"{path}: {flaw}") from flaw
        assert topology.lab
        self._routers = {each.name: each for each in topology.lab.routers}
        for end in lab.loose_ends:
            why = "a link that leads to no other node (remove it)"
            (self._refused if end.node in self._routers else self._left_out)[why].append(
                ":".join(end)
            )
        self._addresses = self._management_addresses()
        self._nodes = {name: self._node(name, lab.nodes[name]) for name in self._routers}
        hosts = [each.name for each in topology.hosts]
        if hosts:
            self._left_out["all but the address and routes, since Winnow plays the hosts"] = hosts
        if lacking := sorted({*hosts} - {each.name for each in topology.lab.hosts}):
            self.to_mend.append(without_addresses(lacking))
        if guessed := [each.name for each in topology.lab.hosts if not any(each.routes.values())]:
            self._left_out["it names no gateway, so it is taken to use its router"] = guessed
        with_ipv6 = [each.name for each in topology.lab.hosts if each.ipv6]
        self._traffic = ["udp:9", "udp6:9"] if hosts and with_ipv6 == hosts else ["udp:9"]
        if with_ipv6 and with_ipv6 != hosts:
            self._left_out["IPv6, which is judged only if all hosts have it"] = with_ipv6
        if len(hosts) < 2:
            self.to_mend.append("the lab has no two hosts whose packets could be judged (add them)")
        if not self._routers:
            raise BadInputError(f"{path}: it has no routers (give one the label `role: router`)")
        if self._refused:
            lines = (f"{listing(names)}: {why}" for why, names in self._refused.items())
            raise BadInputError("\n  ".join([f"{path}: Winnow cannot run this lab:", *lines]))

    @property
    def left_out(self) -> list[str]:
        return [f"{listing(names)}: {what}" for what, names in self._left_out.items()]

    @property
    def scripts(self) -> dict[str, str]:
        """The text of each file that the target needs beside it."""
        templates = Path(__file__).with_name("templates")
        return {f"{_SCRIPTS}/{it.name}": it.read_text() for it in sorted(templates.iterdir())}

    def target_text(self) -> str:
        used = {name for node in self._nodes.values() for name in node["processes"]}
        processes = [
            _process(name, used) for name in (*frr.DAEMONS, "main", "exec") if name in used
        ]
        notes = [f"Written from {self._path.name}, which is its topology. See docs/labs.md."]
        notes += [f"Not carried over: {each}" for each in self.left_out]
        comments = "".join(f"# {' '.join(note.split())}\n" for note in notes)
        return "\n".join(
            [
                comments + tomli_w.dumps({"name": self._lab.name or self._folder.name}),
                "[check]",
                f"grace = {self._grace_s}  # the seconds that the routers may take to recover",
                f"startup = {self._grace_s + 120}",
                'invariants = ["crash", "exception", "loop", "blackhole"]  # and "isolation"?',
                f"traffic = {_value(self._traffic)}",
                'reach = [{ expect = "reach" }]  # every host must reach every other\n',
                "[fuzz]\nweights = { host-move = 0 }  # each host belongs to its port's subnet\n",
                *(f"[[process]]\n{_table(each)}" for each in processes),
                *(
                    f"[routers.nodes.{_key(it)}]\n{_table(node)}"
                    for it, node in self._nodes.items()
                ),
            ]
        )

    def _management_addresses(self) -> dict[str, str]:
        """Containerlab counts from the second address of the subnet, past those that are given."""
        given = {name: it.mgmt_ipv4 for name, it in self._lab.nodes.items() if it.mgmt_ipv4}
        try:
            written = self._lab.management_subnet.replace("auto", "")
            subnet = IPv4Network(
                written or ("172.20.20.0/24" if len(self._routers) < 250 else "172.20.20.0/22")
            )
            taken = {subnet[1], *map(IPv4Address, given.values())}
            free = (each for each in subnet.hosts() if each not in taken)
            return {it: f"{given.get(it) or next(free)}/{subnet.prefixlen}" for it in self._routers}
        except (ValueError, StopIteration, IndexError, RuntimeError) as error:
            what = f"the addresses under `mgmt` and `mgmt-ipv4` do not fit: {error}"
            raise BadInputError(f"{self._path}: {what} (mend them)") from error

    def _node(self, name: str, node: LabNode) -> dict[str, Any]:
        is_bridge = node.kind in _BRIDGES
        if node.kind not in ("linux", "", *_KINDS_OF_FRR, *_BRIDGES):
            why = "Winnow runs only nodes that forward with Linux's own kernel"
            self._refused[f'the kind "{node.kind}" ({why})'].append(name)
            return {}
        for key in sorted(node.others.keys() - _IDLE_KEYS):
            if key in _HARMLESS_KEYS or (key, node.others[key]) == ("network-mode", "none"):
                self._left_out[f"`{key}`"].append(name)
            else:
                self._refused[f"`{key}` (remove it, if the node works without)"].append(name)
        mounts, script = self._mounts(name, node), self._script(name, node)
        starts_frr = node.cmd or node.entrypoint or re.search("frrinit|watchfrr", str(script))
        has_frr = (
            any(f"{it}/".startswith("/etc/frr/") for it in mounts) or node.kind in _KINDS_OF_FRR
        )
        commands: dict[str, list[str]] = {}
        if has_frr and not starts_frr:
            processes = self._daemons(name, node, mounts)
        else:
            processes = ["main"]
            self._grace_s = max(self._grace_s, 0 if is_bridge else _UNKNOWN_RECOVERY_S)
            commands = {} if is_bridge else self._main_command(name, node)
        sources = {
            it: f"{{here}}/{literal(path.relative_to(self._folder).as_posix())}"
            for it, path in mounts.items()
        }
        if has_frr and "/etc/frr" not in sources:  # or else it would see another's frr.conf
            sources = (
                {} if self._uses_images and starts_frr else {"/etc/frr": "{state_dir}/frr"}
            ) | sources
        if has_frr and not self._uses_images:
            sources["/etc/pam.d/frr"] = f"{{here}}/{_SCRIPTS}/vtysh.pam"
        if "bird" in str(node) and not self._uses_images:
            sources["/run/bird"] = "{state_dir}/run-bird"
        if script:
            processes.append("exec")
            commands["exec"] = [
                "sh",
                f"{{here}}/{_SCRIPTS}/exec.sh",
                "{state_dir}",
                *map(literal, script),
            ]
        table = {
            "switch": self._routers[name].switch,
            "processes": processes,
            "image": self._image(name, node) if self._uses_images and not is_bridge else "",
            "management": self._addresses[name],
            "mounts": sources,
            "env": {key: literal(value or "") for key, value in node.env.items()},
            "commands": commands,
        }
        return {key: value for key, value in table.items() if value}

    def _image(self, name: str, node: LabNode) -> str:
        if not node.image:
            self._refused["no `image` (name one, or use --no-images)"].append(name)
        if not (self._folder / (file := image_file(node.image))).exists():
            save = ["docker", "save", "-o", os.path.relpath(self._folder / file), node.image]
            self.to_save[file] = (
                f"{shlex.join(['docker', 'pull', node.image])} && {shlex.join(save)}"
            )
        return file

    def _main_command(self, name: str, node: LabNode) -> dict[str, list[str]]:
        words = [*map(literal, self._words(name, node.entrypoint) + self._words(name, node.cmd))]
        if self._uses_images:
            return {"main": [ENTRY_POINT, *words] if words and not node.entrypoint else words}
        if not words:
            self._left_out["its image's own command (give it a `cmd`, if it needs one)"].append(
                name
            )
        return (
            {"main": words}
            if words and not re.fullmatch(r"(\S*/)?(b?a)?sh", " ".join(words))
            else {}
        )

    def _words(self, name: str, command: str) -> list[str]:
        try:
            return shlex.split(command)
        except ValueError as error:
            self._refused[f"the command `{command}`: {error}"].append(name)
            return []

    def _script(self, name: str, node: LabNode) -> list[str]:
        """Its commands, for a shell. Containerlab only splits them into words."""
        script = []
        if node.kind in _BRIDGES:
            script.append("ip link add br0 up type bridge")
            ports = self._routers[name].interfaces.values()
            script += (shlex.join(["ip", "link", "set", each, "master", "br0"]) for each in ports)
        for key, value in node.sysctls.items():
            if not key.startswith("net."):
                self._refused[f"the sysctl {key}, which is not of its network"].append(name)
            place = shlex.quote(f"/proc/sys/{key.replace('.', '/')}")
            script.append(f"echo {shlex.quote(value)} > {place}")
        for command in (shlex.join(self._words(name, each)) for each in node.exec):
            if found := _KERNELS_TIMERS.search(command):
                why = "the kernel runs STP and LACP by timers that Winnow cannot skip"
                self._refused[f"`{found[0]}` ({why})"].append(name)
            elif _DROPS_THE_DEFAULT.fullmatch(command):
                self._left_out["removing the default route, since eth0 has none"].append(name)
            else:
                script.append(command)
        return script

    def _mounts(self, name: str, node: LabNode) -> dict[str, Path]:
        binds = [each.replace("__clabNodeName__", name).split(":") for each in node.binds]
        if node.startup_config and node.kind in _KINDS_OF_FRR and "\n" not in node.startup_config:
            binds.append(
                [node.startup_config.replace("__clabNodeName__", name), "/etc/frr/frr.conf"]
            )
        elif node.startup_config:
            self._refused["this `startup-config` (put a file under `binds`)"].append(name)
        mounts = {}
        for source, place, *_ in (each if each[1:] else ["", *each] for each in binds):
            place = os.path.normpath(f"/{place.lstrip('/')}")
            path = Path(os.path.normpath(self._path.resolve().parent / source))
            if _OF_THE_CONTAINER.fullmatch(place) or not source:
                self._left_out[f"the bind at {place}, since each run has its own"].append(name)
            elif source.startswith(("~", "__clab")) or not path.is_relative_to(self._folder):
                remedy = "write the target into a folder that holds it, as with `winnow init ..`"
                self._refused[f"a bind from outside the target's folder ({remedy})"].append(source)
            else:
                mounts[place] = path
                if not path.exists():
                    self.to_mend.append(f"{name} has a bind of {source}, which is missing")
        return mounts

    def _daemons(self, name: str, node: LabNode, mounts: dict[str, Path]) -> list[str]:
        files = {
            Path(it).name: path for it, path in mounts.items() if Path(it).parent.name == "frr"
        }
        if (folder := mounts.get("/etc/frr")) and folder.is_dir():
            files = {each.name: each for each in folder.iterdir()} | files
        try:
            texts = {
                file: path.read_text(errors="replace")
                for file, path in files.items()
                if file == "daemons" or file.endswith(".conf")
            }
        except OSError as error:
            self._refused[f"{error.filename} cannot be read: {error.strerror}"].append(name)
            return []
        switches = "".join(f"{each}=yes\n" for each in node.daemons) or texts.get("daemons")
        configuration = re.sub(r"(?m)^\s*[!#].*", "", "\n".join([*texts.values(), *node.exec]))
        if "_instances=" in configuration:
            self._refused["several instances of one daemon"].append(name)
        daemons = frr.daemons_of(switches, configuration.replace(texts.get("daemons") or "\0", ""))
        self._grace_s = max(self._grace_s, frr.recovery_s(daemons, configuration))
        return daemons


def _process(name: str, used: set[str]) -> dict[str, Any]:
    table: dict[str, Any] = {"name": name, "command": [*IDLE]}
    if name == "exec":
        spared = [*_ENDINGS, "controller-pause"]
        needs = sorted(used - {name})
        return table | {
            "ready": {"log": "^all commands have run"},
            "needs": needs,
            "spared": spared,
        }
    if name == "main":
        return table | {"ports": {it: port for it, port in _PORTS.items() if f"{it}d" not in used}}
    table["command"] = ["sh", f"{{here}}/{_SCRIPTS}/frr.sh", name]
    table["ready"] = {"log": f"^{name} is configured"}
    # FRR's own supervisor never restarts zebra without the others.
    table |= {"spared": _ENDINGS} if name == "zebra" else {"needs": ["zebra"]}
    if port := _PORTS.get(name[:-1]):
        table["ports"] = {name[:-1]: port}
    if name == "bgpd":  # it reads only round-trip times, so time can be skipped
        table["env"] = {"WINNOW_TCP_INFO": "no-ages"}
    return table


def _table(table: dict[str, Any]) -> str:
    """Writes inner tables with dotted keys, so that all of a node stands together."""
    lines = []
    for key, value in table.items():
        pairs = value.items() if isinstance(value, dict) else [(None, value)]
        lines += [
            f"{key}{'' if it is None else f'.{_key(it)}'} = {_value(own)}\n" for it, own in pairs
        ]
    return "".join(lines)


def _key(name: str) -> str:
    return tomli_w.dumps({name: 0}).removesuffix(" = 0\n")


def _value(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {_value(it)}" for key, it in value.items()) + " }"
    written = tomli_w.dumps({"it": value}, indent=2).removeprefix("it = ").rstrip()
    if isinstance(value, list) and len(written) < 100:
        return f"[{', '.join(map(_value, value))}]"
    return written
