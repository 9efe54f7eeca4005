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

from typing import Literal

from msgspec import Struct

# To add one, see testbed/framing/splitters.py.
Framing = Literal["lines", "u32", "length", "json", "http1", "http2", "opaque"]
# A gap in one of these would be read as garbage, and not as a lost message.
_NEVER_LOSSY: tuple[Framing, ...] = ("http1", "http2", "opaque")

CONTROLLER = "controller"  # the process that a target's own `command` starts
PEER_PORT = "peer"  # the port behind {peer_port} and {peers}


class TlsKeys(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """PEM files, with placeholders. By default they are those that Winnow makes for the run."""

    cert: str = "{tls_cert}"
    key: str = "{tls_key}"
    # What a caller shows, if that is not the same.
    client_cert: str = ""
    client_key: str = ""


class ChannelSpec(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """How to read the connections to one port."""

    framing: Framing = "opaque"
    # For "length": where the length is, and how many of a message's bytes it leaves out. By
    # default those are the bytes up to its own end; 0 says that it counts the whole message.
    offset: int = 0
    width: int = 4
    byte_order: Literal["big", "little"] = "big"
    uncounted: int | None = None
    # Treat it as TCP does, even though Winnow could take whole messages out of it.
    reliable: bool = False
    tls: bool | TlsKeys = False

    @property
    def is_lossy(self) -> bool:
        """Whether a drop or a partition may lose a message and leave the connection open."""
        return not self.reliable and self.framing not in _NEVER_LOSSY


class OpenFlowSpec(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    tls: bool | TlsKeys = False  # the keys are the switches'
    # Its switches are among its own processes, so it has no use for Winnow's.
    own_switches: bool = False


class Readiness(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A process is ready once all of those that are given have been seen since its start."""

    log: str = ""  # a line of its output has matched this pattern
    port: str = ""  # this port of its own has accepted a connection
    command: tuple[str, ...] = ()  # this has exited with 0


class ProcessSpec(Struct, frozen=True, omit_defaults=True):
    name: str
    command: tuple[str, ...]
    on: str = ""  # a name under [machines]; by default it is part of each replica
    prepare: tuple[str, ...] = ()
    env: dict[str, str] = {}
    logs: tuple[str, ...] = ()
    ports: dict[str, ChannelSpec] = {}
    ready: Readiness = Readiness()
    needs: tuple[str, ...] = ()  # when its whole machine starts, it waits for these to be ready
    spared: tuple[str, ...] = ()  # kinds of fault that the fuzzer does not aim at it

    def mentions(self, placeholder: str) -> bool:
        texts = (*self.command, *self.prepare, *self.env.values())
        return any(f"{{{placeholder}}}" in text for text in texts)


def keys_of(tls: bool | TlsKeys) -> TlsKeys | None:
    return tls if isinstance(tls, TlsKeys) else TlsKeys() if tls else None
