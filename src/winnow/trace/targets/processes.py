"""The processes of a target, their ports, and the machines that they run on.

A *machine* is a group of processes that share a state folder, and can fail together. Each replica
is one. A target may add others, which are numbered after the replicas:

    replicas = 2                          machine 0: etcd, controller
    [machines]                            machine 1: etcd, controller
    chassis = 2                           machine 2: agent
    [[process]] etcd                      machine 3: agent
    [[process]] controller
    [[process]] agent, on = "chassis"
"""

from typing import Annotated, Literal

from msgspec import Struct

from winnow.builds.records import Image
from winnow.trace.flaws import limited

Command = Annotated[tuple[str, ...], limited("is empty (list the program first)", min_length=1)]
_Bytes = Annotated[int, limited("is no count of bytes (use 0 or more)", ge=0)]
_NetSetting = Annotated[
    str, limited("is no setting of a network (it begins with net.)", pattern=r"^net(\.[\w-]+)+\Z")
]
_Port = Annotated[int, limited("is no port (use 1 to 65535)", ge=0, le=65535)]

# To add a framing, see testbed/wire/framing/splitters.py.
Framing = Literal["lines", "u32", "length", "json", "http1", "http2", "bgp", "bfd", "opaque"]
# A stream with one of these framings cannot lose a message: the receiver would read what follows
# the gap as garbage.
_NEVER_LOSSY: tuple[Framing, ...] = ("http1", "http2", "bgp", "bfd", "opaque")

CONTROLLER = "controller"  # the process that a target's own `command` starts
PEER_PORT = "peer"  # the port behind {peer_port} and {peers}


class TlsKeys(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The paths of the PEM files for a TLS connection, which may use variables such as {here}.

    The defaults are the keys that Winnow makes for each run.
    """

    cert: str = "{tls_cert}"
    key: str = "{tls_key}"
    # The certificate and key that a process shows when it is the client, if they are different
    # ones.
    client_cert: str = ""
    client_key: str = ""


class ChannelSpec(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Says how Winnow finds the boundaries of messages in the TCP connections to one of the
    controller's ports, and whether those connections use TLS.
    """

    framing: Framing = "opaque"
    # These four describe the length field of the "length" framing. `uncounted` is how many of a
    # message's bytes the length leaves out: by default all up to the field's end, and 0 for none.
    offset: _Bytes = 0
    width: Annotated[int, limited("is no width (a length is 1 to 8 bytes wide)", ge=1, le=8)] = 4
    byte_order: Literal["big", "little"] = "big"
    uncounted: _Bytes | None = None
    # If set, a partition stalls the stream as TCP would, though Winnow could drop whole messages.
    # That prevents false alarms: etcd panicked in 8 of 10 runs while its streams lost data, and in
    # none of 10 once they did not. It is off because lost messages are a fault worth testing. Turn
    # it on if the protocol counts on TCP to lose nothing. See journal/sitting-between-processes.md.
    reliable: bool = False
    # With TLS, Winnow can read and order this port's encrypted messages. It is off because a plain
    # port would fail the handshake. Turn it on if the port speaks TLS. The gain was not measured,
    # and the journal has no entry on it.
    tls: bool | TlsKeys = False
    port: _Port = 0  # its number on every machine. By default Winnow chooses one for each
    descriptors: str = ""  # a FileDescriptorSet, by which gRPC messages are decoded

    @property
    def is_lossy(self) -> bool:
        """Whether an injected fault, such as a partition, may lose a single message and leave the
        connection open.
        """
        return not self.reliable and self.framing not in _NEVER_LOSSY


class OpenFlowSpec(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    # With TLS, the switches can reach a controller that demands it. It is off because a plain port
    # would fail the handshake. Turn it on if the OpenFlow port speaks TLS. The gain was not
    # measured, and the journal has no entry on it.
    tls: bool | TlsKeys = False  # any keys given here are those that the switches show
    # The target runs its own switches among its processes, so Winnow emulates none. That lets it
    # test a system such as OVN; the gain was not measured. It is off because Winnow cannot check
    # the tables of such switches. Turn it on, with `--topology none`, if the target starts its
    # switches itself. See journal/ovn.md.
    own_switches: bool = False
    port: _Port = 0  # on which every replica listens. By default Winnow chooses one for each


class NodeSpec(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """One router of a lab. Its processes share their files, as those of a container do."""

    switch: Annotated[int, limited("is no number of a switch", ge=1)]
    processes: tuple[str, ...]
    commands: dict[str, tuple[str, ...]] = {}  # in place of those processes' own
    env: dict[str, str] = {}
    image: Image | None = None
    mounts: dict[str, str] = {}  # over the machine's own files, if it has no image
    management: str = ""  # the address of its eth0, such as 172.20.20.2/24


class RoutersSpec(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The `[routers]` table, with which the target's processes run once for each switch."""

    files: dict[str, str] = {}  # Jinja templates, each filled in as that file in {state_dir}
    # Folders that a daemon insists on writing to. The run sees an empty one in place of each.
    scratch: tuple[Annotated[str, limited("is no absolute path", pattern=r"^/[^\0]+\Z")], ...] = ()
    nodes: dict[
        str, NodeSpec
    ] = {}  # by name. With these, the routers give themselves their addresses
    forwarder: str = ""  # a process that forwards the hosts' packets in the kernel's place


class Readiness(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The tests for whether a process has finished starting. All that are given must have
    passed.
    """

    log: str = ""  # a line of its output has matched this pattern
    port: str = ""  # this port of its own has accepted a connection
    command: tuple[str, ...] = ()  # this has exited with 0


class ProcessSpec(Struct, frozen=True, omit_defaults=True):
    name: str
    command: Command
    on: str = ""  # a name under [machines]; by default it is part of each replica
    prepare: tuple[str, ...] = ()
    env: dict[str, str] = {}
    logs: tuple[str, ...] = ()
    ports: dict[str, ChannelSpec] = {}
    ready: Readiness = Readiness()
    needs: tuple[str, ...] = ()  # processes that must be ready first, when the machine starts
    spared: tuple[str, ...] = ()  # kinds of fault that the fuzzer does not aim at it
    image: Image | None = None
    net_admin: bool = False  # it may change its own network, and is root there
    sysctls: dict[_NetSetting, str] = {}
    # If two machines both name some, they can call each other only if they have one in common.
    networks: tuple[str, ...] = ()

    def mentions(self, placeholder: str) -> bool:
        texts = (*self.command, *self.prepare, *self.env.values())
        return any(f"{{{placeholder}}}" in text for text in texts)


def keys_of(tls: bool | TlsKeys) -> TlsKeys | None:
    return tls if isinstance(tls, TlsKeys) else TlsKeys() if tls else None
