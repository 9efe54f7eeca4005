"""TLS on Winnow's side of a connection, so that it can read and record the messages.

A switch is a TLS client. Between two of the target's processes Winnow is both client and server: it
shows the caller the certificate of the process that was called. It then calls that process as the
caller has called it: by the same name, for the protocol that was agreed, and with a certificate
only if the caller has shown that one. The target's own checks are unchanged.
"""

import re
import ssl
from base64 import b64decode, encodebytes
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Any, NamedTuple, Self

from winnow.protocols.client_hello import read_client_hello
from winnow.testbed.errors import StartError
from winnow.testbed.system.poller import Wire
from winnow.testbed.system.ports import LOOPBACK
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.processes import TlsKeys

_READ_BYTES = 1 << 16
_AT_ANY_TIME = 0x200000  # OpenSSL's X509_V_FLAG_NO_CHECK_TIME
_CERTIFICATE = re.compile(rb"-----BEGIN CERTIFICATE-----([^-]*)")
# What `openssl x509 -addtrust clientAuth` appends to a certificate, and how it writes the whole.
_TRUSTED_AS_A_CLIENT = bytes.fromhex("300c300a06082b06010505070302")
_TRUSTED_CERTIFICATE = b"-----BEGIN TRUSTED CERTIFICATE-----\n%s-----END TRUSTED CERTIFICATE-----\n"

OnError = Callable[[ssl.SSLError], None]


def make_keys(folder: Path, hosts: Sequence[str]) -> dict[str, str]:
    """Makes a new certificate authority, and one certificate from it for all to use. Returns the
    paths of the files, which a target file refers to as {tls_ca}, {tls_cert} and {tls_key}.
    """
    import trustme  # it takes 50 ms, which a target without TLS should not pay

    authority = trustme.CA()
    certificate = authority.issue_cert(LOOPBACK, "localhost", *hosts, common_name="winnow")
    blobs = {
        "tls_ca": authority.cert_pem,
        "tls_cert": certificate.cert_chain_pems[0],
        "tls_key": certificate.private_key_pem,
    }
    for name, blob in blobs.items():
        blob.write_to_path(folder / f"{name}.pem")
    return {name: str(folder / f"{name}.pem") for name in blobs}


class TlsIdentity(NamedTuple):
    """The keys of a process that Winnow stands in for, and its values for their placeholders."""

    keys: TlsKeys
    values: Mapping[str, str]
    is_server: bool

    @property
    def names(self) -> tuple[str, str]:
        if self.keys.client_cert and not self.is_server:
            return self.keys.client_cert, self.keys.client_key or self.keys.client_cert
        return self.keys.cert, self.keys.key

    @contextmanager
    def files(self) -> Iterator[list[Path]]:
        try:
            yield [Path(self.values["here"], expand(name, self.values)) for name in self.names]
        except OSError as error:
            raise StartError(
                f"cannot use {' and '.join(self.names)} for TLS: {error.strerror} "
                "(they must be PEM files, and the key must have no password)"
            ) from error

    def context(self, protocol: str = "", shows_certificate: bool = True) -> ssl.SSLContext:
        side = ssl.PROTOCOL_TLS_SERVER if self.is_server else ssl.PROTOCOL_TLS_CLIENT
        context = ssl.SSLContext(side)
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        if protocol:
            context.set_alpn_protocols([protocol])
        if shows_certificate:
            with self.files() as (cert, key):
                context.load_cert_chain(cert, key, password="")  # or it would ask on the terminal
        return context


class Interception:
    """Opens both ends of the connections from one process to a port of another.

    The keys are not read before the first connection, since the controller may make them itself.
    Reading one takes a millisecond, which not every connection should pay.
    """

    def __init__(
        self, caller: TlsIdentity, callee: TlsIdentity, is_http2: bool, on_error: OnError
    ) -> None:
        self._caller, self._callee, self._on_error = caller, callee, on_error
        self._preferred = "h2" if is_http2 else "http/1.1"
        self._as_caller, self._as_callee = cache(caller.context), cache(self._callees_context)

    def _callees_context(self, protocol: str) -> ssl.SSLContext:
        context = self._callee.context(protocol)
        context.num_tickets = 0  # unread, they would turn a caller's close into a reset
        context.verify_mode = ssl.CERT_OPTIONAL
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN | _AT_ANY_TIME
        # Winnow asks only whether it is that certificate. Whether it is valid is up to the callee.
        with self._caller.files() as (cert, _), NamedTemporaryFile() as trusted:
            first = _CERTIFICATE.search(cert.read_bytes())
            marked = encodebytes(b64decode(first[1] if first else b"") + _TRUSTED_AS_A_CLIENT)
            trusted.write(_TRUSTED_CERTIFICATE % marked)
            trusted.flush()
            context.load_verify_locations(trusted.name)
        return context

    def opener(self) -> Callable[..., Wire]:
        """For one connection. Call it for the caller's socket, and then for the callee's."""
        wires: list[TlsWire] = []

        def answer(greeting: bytes) -> None:
            if not (hello := read_client_hello(greeting)):
                return
            to_caller, to_callee = wires
            protocol = min(hello.protocols, key=self._preferred.__ne__, default="")

            def call(caller: ssl.SSLObject) -> None:
                has_shown = bool(caller.getpeercert(binary_form=True))
                to_callee.begin(self._as_caller(protocol, has_shown), hello.server_name)

            to_caller.begin(self._as_callee(protocol), on_handshake=call)

        def open_wire(*of_a_wire: Any, is_urgent: bool) -> Wire:
            wires.append(wire := TlsWire(self._on_error, *of_a_wire, is_urgent))
            wires[0].on_early_bytes = answer
            return wire

        return open_wire


class TlsWire(Wire):
    """A connection whose user reads and writes plain bytes, which travel over TLS. What is written
    before the handshake has ended is sent after it.
    """

    def __init__(self, on_error: OnError, *of_a_wire: Any) -> None:
        super().__init__(*of_a_wire)
        self._on_clear_data, self._on_data = self._on_data, self._decrypt
        self._on_error = on_error
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls: ssl.SSLObject | None = None
        self.on_early_bytes: Callable[[bytes], None] = lambda _all_before_begin: None
        self._early = self._unencrypted = b""
        self._has_shaken_hands = False
        self.may_be_cut_short = True

    def begin(
        self,
        context: ssl.SSLContext,
        server_name: str | None = None,
        on_handshake: Callable[[ssl.SSLObject], None] = lambda _tls: None,
    ) -> Self:
        is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self._tls = context.wrap_bio(self._incoming, self._outgoing, is_server, server_name)
        self._on_handshake = on_handshake
        self._decrypt(self._early)  # a client speaks first
        return self

    @property
    def has_unsent(self) -> bool:
        return super().has_unsent or bool(self._unencrypted and self._is_reading)

    def write(self, data: bytes) -> None:
        self._unencrypted += data
        self._encrypt()

    def end_writing(self, *, is_whole: bool = True) -> None:
        if is_whole and self._tls:
            with suppress(ssl.SSLError):
                self._tls.unwrap()  # sends close_notify, and does not wait for the answer
        else:
            self._on_error = lambda _error: None  # the reader may well answer with an alert
        self._encrypt()
        self.flush()
        super().end_writing()

    def _encrypt(self) -> None:
        if self._tls and self._unencrypted and self._has_shaken_hands:
            with suppress(ssl.SSLError):  # `read` will report the broken connection
                self._tls.write(self._unencrypted)
            self._unencrypted = b""
        if self._outgoing.pending:
            super().write(self._outgoing.read())

    def _decrypt(self, data: bytes) -> None:
        if self._tls is None:
            self._early += data
            self.on_early_bytes(self._early)
            return
        self._incoming.write(data)
        clear, has_ended = b"", True
        try:
            if not self._has_shaken_hands:
                self._tls.do_handshake()
                self._has_shaken_hands = True
                self._on_handshake(self._tls)
            while piece := self._tls.read(_READ_BYTES):
                clear += piece
            self.may_be_cut_short = False
        except ssl.SSLWantReadError:
            has_ended = False
        except ssl.SSLZeroReturnError:
            self.may_be_cut_short = False
        except ssl.SSLError as error:
            self._on_error(error)
        self._encrypt()
        if clear:
            self._on_clear_data(clear)
        if has_ended and self.is_open:
            self._end()
