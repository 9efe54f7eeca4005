"""TLS on Winnow's side of a connection, so that it can read and record the messages.

A switch is a TLS client. Between two of the target's processes Winnow is both client and server, as
interception.py describes.
"""

import ssl
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple, Self

from winnow.testbed.errors import StartError
from winnow.testbed.system.poller import Wire
from winnow.testbed.system.ports import LOOPBACK
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.processes import TlsKeys

_READ_BYTES = 1 << 16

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

    def context(self, shows_certificate: bool = True) -> ssl.SSLContext:
        side = ssl.PROTOCOL_TLS_SERVER if self.is_server else ssl.PROTOCOL_TLS_CLIENT
        context = ssl.SSLContext(side)
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        if shows_certificate:
            with self.files() as (cert, key):
                context.load_cert_chain(cert, key, password="")  # or it would ask on the terminal
        return context


class TlsWire(Wire):
    """A connection whose user reads and writes plain bytes, which travel over TLS. What is written
    before the handshake has ended is sent after it. What arrives is held until `release`.
    """

    def __init__(self, on_error: OnError, *of_a_wire: Any) -> None:
        super().__init__(*of_a_wire)
        self._on_clear_data, self._on_data = self._on_data, self._take
        self._on_error = on_error
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls: ssl.SSLObject | None = None
        self.held = self._unencrypted = b""
        self.on_held: Callable[[bytes], None] | None = None  # is given all of `held` as it grows
        self.on_handshake: Callable[[], None] = lambda: None
        self._is_released = self._has_shaken_hands = self.is_muted = False
        self.may_be_cut_short = True

    def prepare(self, context: ssl.SSLContext, server_name: str | None = None) -> Self:
        is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self._tls = context.wrap_bio(self._incoming, self._outgoing, is_server, server_name)
        return self

    def release(self) -> Self:
        self._is_released, self.is_muted, self.on_held = True, False, None
        self.read_held(len(self.held))
        return self

    def read_held(self, size_bytes: int) -> None:
        """Takes the handshake as far as so many of the held bytes allow. A client speaks first."""
        data, self.held = self.held[:size_bytes], self.held[size_bytes:]
        self._decrypt(data)

    @property
    def tls(self) -> ssl.SSLObject:
        assert self._tls
        return self._tls

    @property
    def muted_bytes(self) -> int:
        return self._outgoing.pending

    def write_unencrypted(self, data: bytes) -> None:
        super().write(data)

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
        if self._outgoing.pending and not self.is_muted:
            super().write(self._outgoing.read())

    def _take(self, data: bytes) -> None:
        if self._is_released:
            self._decrypt(data)
            return
        self.held += data
        if self.on_held:
            self.on_held(self.held)

    def _decrypt(self, data: bytes) -> None:
        self._incoming.write(data)
        clear, has_ended = b"", True
        try:
            if not self._has_shaken_hands:
                self.tls.do_handshake()
                self._has_shaken_hands = True
                self.on_handshake()
            while piece := self.tls.read(_READ_BYTES):
                clear += piece
            self.may_be_cut_short = False
        except ssl.SSLWantReadError:
            has_ended = False
        except ssl.SSLZeroReturnError:
            self.may_be_cut_short = False
        except ssl.SSLError as error:
            has_ended = error.errno != ssl.SSL_ERROR_WANT_X509_LOOKUP  # see `CertificateRequests`
            if has_ended:
                self._on_error(error)
        self._encrypt()
        if clear:
            self._on_clear_data(clear)
        if has_ended and self.is_open:
            self._end()
