"""Decides which of a switch's clients is the primary one, which Winnow calls its master.

Each client has a StreamChannel, on which it names a role and an election id. For each role:

    an id at least as high as any before       makes the client primary, and all are told
    a lower id, or none                        makes it a backup, and only it is told
    the primary leaves, or lowers its id       nobody is primary, and all are told

So no backup is ever promoted unless it asks. A write counts as the primary's if it has that role
and id, whichever connection it comes on.
"""

from dataclasses import dataclass, field

from winnow.fabric.grpc.calls import CallAnswer, CallId
from winnow.fabric.grpc.status import CallError, Code
from winnow.protocols.grpc_definitions import Proto, p4

_STATUSES = {
    "master": {"code": Code.OK, "message": "this client is the primary"},
    "backup": {"code": Code.ALREADY_EXISTS, "message": "another client is the primary"},
    "vacant": {"code": Code.NOT_FOUND, "message": "there is no primary"},
}


Notice = tuple[CallId, CallAnswer]


@dataclass
class _Role:
    described: Proto | None  # as its latest primary sent it, with any configuration
    clients: dict[CallId, int | None] = field(default_factory=dict)  # each with its election id
    highest_id: int = -1

    @property
    def primary(self) -> CallId | None:
        return next((it for it, own in self.clients.items() if own == self.highest_id), None)


def _election_id_in(message: Proto) -> int | None:
    number = message.election_id
    return number.high << 64 | number.low if message.HasField("election_id") else None


def election_id_of(message: Proto) -> str:
    number = _election_id_in(message)
    return f"election_id={'none' if number is None else number}"


def described(update: Proto, standing: str) -> str:
    role = f" role={update.role.name!r}" if update.role.name else ""
    return f"{standing}{role} {election_id_of(update)}"


def _role_name(name: str, number: int) -> str:
    """Before version 1.4 a role had a number. The default role is called ""."""
    return name or (str(number) if number else "")


class Arbitration:
    def __init__(self, device_id: int) -> None:
        self._device_id = device_id
        self._roles: dict[str, _Role] = {}

    @property
    def master(self) -> int | None:
        """The replica that is primary for the default role, or else for the first that has one."""
        primaries = (self._roles[name].primary for name in sorted(self._roles))
        return next((each.replica for each in primaries if each), None)

    @property
    def primaries(self) -> list[CallId]:
        return [primary for role in self._roles.values() if (primary := role.primary)]

    def would_win(self, update: Proto) -> bool:
        role = self._roles.get(_role_name(update.role.name, update.role.id), _Role(None))
        election_id = _election_id_in(update)
        return election_id is not None and election_id >= role.highest_id

    def require_device(self, request: Proto) -> None:
        if request.device_id != self._device_id:
            text = f"there is no device {request.device_id} (a switch's device id is its number)"
            raise CallError(Code.NOT_FOUND, text)

    def require_primary(self, request: Proto) -> None:
        self.require_device(request)
        name = _role_name(request.role, request.role_id)
        if name and name not in self._roles:
            raise CallError(Code.NOT_FOUND, f'there is no role "{name}"', is_routine=True)
        role = self._roles.get(name)
        if not (role and role.primary and _election_id_in(request) == role.highest_id):
            text = "the election id is not the primary's"
            raise CallError(Code.PERMISSION_DENIED, text, is_routine=True)

    def take(self, stream: CallId, update: Proto) -> list[Notice]:
        """Acts on a MasterArbitrationUpdate. If it raises, the caller must end the stream."""
        name, election_id = _role_name(update.role.name, update.role.id), _election_id_in(update)
        held = self._role_of(stream)
        if held and (held is not self._roles.get(name) or update.device_id != self._device_id):
            raise CallError(Code.FAILED_PRECONDITION, "a stream cannot change its role or device")
        self.require_device(update)
        named = p4.Role(name=update.role.name, id=update.role.id) if name else None
        role = self._roles.setdefault(name, _Role(named))
        others = (own for client, own in role.clients.items() if client != stream)
        if election_id is not None and election_id in others:
            # Clients tell this from other invalid arguments by the words that real switches use.
            raise CallError(Code.INVALID_ARGUMENT, "Election id already exists", is_routine=True)
        concerns_all = role.primary == stream
        role.clients[stream] = election_id
        if election_id is not None and election_id >= role.highest_id:
            role.highest_id, concerns_all = election_id, True
            role.described = update.role if update.HasField("role") else None
        return [self._notice(role, each) for each in (role.clients if concerns_all else [stream])]

    def leave(self, stream: CallId) -> list[Notice]:
        if not (role := self._role_of(stream)):
            return []
        was_primary = role.primary == stream
        del role.clients[stream]
        return [self._notice(role, each) for each in role.clients] if was_primary else []

    def streams_of(self, replica: int) -> list[CallId]:
        return [it for role in self._roles.values() for it in role.clients if it.replica == replica]

    def _role_of(self, stream: CallId) -> _Role | None:
        return next((role for role in self._roles.values() if stream in role.clients), None)

    def _notice(self, role: _Role, stream: CallId) -> Notice:
        standing = {None: "vacant", stream: "master"}.get(role.primary, "backup")
        update = p4.MasterArbitrationUpdate(
            device_id=self._device_id, role=role.described, status=_STATUSES[standing]
        )
        if role.highest_id >= 0:
            update.election_id.high, update.election_id.low = divmod(role.highest_id, 2**64)
        response = p4.StreamMessageResponse(arbitration=update)
        return stream, CallAnswer(
            "ARBITRATION_REPLY", response, standing, described(update, standing)
        )
