"""The user and mount namespaces that all commands of one run share, and the networks inside them.

They are held by the keeper (see keeper.py), and need no root. A command enters them, and then gives
up its rights, in system/reaper.py.
"""

import errno
import marshal
import os
import select
import socket
import subprocess
import sys
from collections.abc import Collection, Mapping, Sequence
from contextlib import closing, suppress
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

from winnow.testbed.errors import ControllerError
from winnow.testbed.system import keeper, syscalls
from winnow.trace.outcome import Reason

HOW_TO_ALLOW = (
    "In Docker, add `--security-opt seccomp=unconfined --security-opt apparmor=unconfined "
    "--security-opt systempaths=unconfined`. On Ubuntu 24.04, run "
    "`sudo sysctl kernel.apparmor_restrict_unprivileged_userns=0`"
)

# With these errors a system says that it does not allow something. Any other may pass, and must not
# quietly change how a run is made.
DENIALS = {errno.EPERM, errno.EACCES, errno.EINVAL, errno.ENOSYS, errno.ENOSPC, errno.EROFS}
DENIALS |= {errno.ENOENT, errno.EUSERS, errno.EPROTONOSUPPORT, errno.EOPNOTSUPP}
_MOST_SOCKETS = 250  # that one message can carry
# Bits of capabilities(7). The first eight let root use anybody's files, and become another user.
_RIGHTS_OVER_FILES_AND_USERS = 0xFF
_RIGHT_TO_LOW_PORTS = 1 << 10
# NET_BROADCAST, NET_ADMIN, NET_RAW, and SYS_ADMIN, without which some routing daemons do not start.
_RIGHTS_OVER_A_NETWORK = 1 << 11 | 1 << 12 | 1 << 13 | 1 << 21
BIND = 0x1000  # a flag of mount(2)


class NamespacesDeniedError(Exception):
    """This system does not let an ordinary user make namespaces."""


class ForkedReaper:
    """A child that the keeper has made for Winnow. It is waited for as a `Popen` is."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.has_ended = False

    def wait(self, timeout: float) -> None:
        if self.has_ended:
            return
        ending = select.poll()
        ending.register(process := syscalls.pidfd_open(self.pid))
        try:
            if not ending.poll(1000 * timeout):
                raise subprocess.TimeoutExpired("the reaper", timeout)
        finally:
            os.close(process)
        os.waitpid(self.pid, 0)
        self.has_ended = True


class Entrance(NamedTuple):
    """Where a command is to run."""

    words: str = ""  # for its reaper: which namespaces to enter, and which rights to keep
    forker: "Namespaces | None" = None  # if the keeper can make that reaper


WINNOWS_OWN = Entrance()


class Namespaces:
    def __init__(self) -> None:
        """Only starts the keeper. Use `open`."""
        self._socket, keepers_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with keepers_end:
            self._keeper = subprocess.Popen(
                [sys.executable, "-I", "-S", keeper.__file__],
                stdin=keepers_end.fileno(),
                stdout=subprocess.DEVNULL,
                cwd="/",
                start_new_session=True,  # Ctrl-C is for Winnow alone
            )
        self.pid = self._keeper.pid
        self._reapers: list[ForkedReaper] = []

    @classmethod
    def open(cls) -> "Namespaces":
        """Makes the namespaces of a run, or raises NamespacesDeniedError."""
        namespaces = cls()
        try:
            namespaces._ask("leave_the_machine")
            namespaces._map_users()
            namespaces._ask("forbid_user_namespaces")
        except OSError as error:
            namespaces.close()
            if error.errno in DENIALS:
                why = f"this system denies user namespaces ({error.strerror})"
                raise NamespacesDeniedError(why) from error
            raise testbed_failure(f"the run's namespaces cannot be made: {error}") from error
        return namespaces

    def _map_users(self) -> None:
        """Gives users the same numbers inside as outside. Only root may map others than itself."""
        process = Path(f"/proc/{self.pid}")
        for table, own in (("uid_map", os.geteuid()), ("gid_map", os.getegid())):
            known = map(str.split, Path("/proc/self", table).read_text().splitlines())
            try:
                (process / table).write_text("".join(f"{at} {at} {n}\n" for at, _, n in known))
            except PermissionError:
                (process / "setgroups").write_text("deny")
                (process / table).write_text(f"{own} {own} 1")

    def mount(
        self,
        source: Path | str,
        target: Path | str,
        kind: str = "",
        flags: int = 0,
        options: str = "",
    ) -> None:
        """Calls mount(2) for all commands of the run. Raises OSError if that fails."""
        words = map(os.fsencode, (source, target, kind))
        self._ask("mount", *words, flags, os.fsencode(options))

    def cover(self, folder: Path, stand_in: Path) -> None:
        """Shows the run's commands a new, empty folder in place of this one."""
        folder.mkdir(parents=True, exist_ok=True)
        stand_in.mkdir()
        self.mount(stand_in, folder, flags=BIND)

    def make_network(self, is_handed_over: bool = False) -> int:
        """Makes an empty network namespace, and returns its number. If it `is_handed_over`, its
        commands may change it, as a routing daemon must. Make those before any command starts.
        """
        return self._ask("make_network_to_hand_over" if is_handed_over else "make_network")[0]

    def renew_network(self, network: int) -> None:
        """Replaces a network that was handed over by an empty one. End its commands first."""
        self._ask("renew_network", network)

    def reserve_ports(self, network: int, ports: Collection[int]) -> None:
        """Keeps the kernel from giving these ports to a socket that has asked for none."""
        if ports:
            self._ask("reserve_ports", network, ",".join(map(str, ports)).encode())

    def read_table(self, network: int, name: str) -> str:
        """A file of /proc/net, as this network has it. It is empty if the kernel has none such."""
        return self._read(network, f"/proc/self/net/{name}")

    def read_setting(self, network: int, name: str) -> str:
        """The same for a file of /proc/sys/net."""
        return self._read(network, f"/proc/sys/net/{name}").strip()

    def _read(self, network: int, path: str) -> str:
        with suppress(FileNotFoundError):
            for descriptor in self._ask("open_in", network, path)[1]:
                with os.fdopen(descriptor, errors="replace") as table:
                    return table.read()
        return ""

    def change_settings(self, network: int, settings: dict[str, str]) -> None:
        """Each is named by its path below /proc/sys/net."""
        self._ask("change_settings", network, settings)

    def make_sockets(
        self, network: int, family: int, kind: int, protocol: int, count: int
    ) -> list[int]:
        """Returns the descriptors of up to `count` new sockets that belong to this network."""
        count = min(count, _MOST_SOCKETS)
        request = map(int, (network, family, kind, protocol, count))
        descriptors = self._ask("make_sockets", *request)[1]
        if not descriptors:
            raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
        return descriptors

    def entrance(
        self, network: int | None = None, host_name: str = "", is_handed_over: bool = False
    ) -> Entrance:
        """Without a `network` it leads to the machine's, to which the keeper cannot return."""
        rights = _kept_rights() | (_RIGHTS_OVER_A_NETWORK if is_handed_over else 0)
        words = f"{self.pid}:{network or ''}:{rights}:{host_name}"
        return Entrance(words, self if network else None)

    def fork_reaper(
        self, command: Sequence[str], env: Mapping[str, str], *streams: int
    ) -> ForkedReaper | None:
        """Returns None if the keeper cannot, as when the command is too long for one message."""
        try:
            pid, _ = self._ask("fork_reaper", list(command), dict(env), lent=streams)
        except OSError:
            return None
        self._reapers = [each for each in self._reapers if not each.has_ended]
        self._reapers.append(ForkedReaper(pid))
        return self._reapers[-1]

    def _ask(self, *words: Any, lent: Sequence[int] = ()) -> tuple[int, list[int]]:
        if len(request := marshal.dumps(words)) > keeper.LONGEST_MESSAGE_BYTES:
            raise OSError(errno.E2BIG, os.strerror(errno.E2BIG))
        room_bytes = socket.CMSG_SPACE(4 * _MOST_SOCKETS)
        try:
            socket.send_fds(self._socket, [request], lent)
            answer, attached, _, _ = self._socket.recvmsg(64, room_bytes, socket.MSG_CMSG_CLOEXEC)
            error_number, result = marshal.loads(answer)
        except (OSError, EOFError) as error:
            raise testbed_failure("the keeper of the run's namespaces has died") from error
        if error_number:
            raise OSError(error_number, os.strerror(error_number))
        return result, [each for _, _, rights in attached for each in memoryview(rights).cast("i")]

    def close(self) -> None:
        self._socket.close()
        self._keeper.kill()
        self._keeper.wait()
        for reaper in self._reapers:
            with suppress(subprocess.TimeoutExpired):
                reaper.wait(0)


@cache
def why_denied() -> str:
    """Why no run on this machine can have namespaces, or "" if they can."""
    try:
        with closing(Namespaces.open()):
            return ""
    except NamespacesDeniedError as error:
        return str(error)


def testbed_failure(what: str) -> ControllerError:
    return ControllerError(what, Reason.TESTBED_FAILED)


@cache
def _kept_rights() -> int:
    """A command may use files as Winnow's user may, and listen on any port of its own network."""
    own = Path("/proc/self/status").read_text().partition("\nCapEff:")[2].split()[0]
    return int(own, 16) & _RIGHTS_OVER_FILES_AND_USERS | _RIGHT_TO_LOW_PORTS
