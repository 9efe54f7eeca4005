"""TLS on Winnow's side of a connection, so that it can read and record the messages.

A switch is a TLS client. Between two of the target's processes Winnow is both client and server: it
shows the caller the certificate of the process that was called, and the other way round. Winnow
verifies no certificate, since it knows whom it has dialled. The target's own checks are unchanged.
"""

import ssl
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from winnow.testbed.channels.poller import Wire
from winnow.testbed.channels.ports import LOOPBACK
from winnow.testbed.errors import StartError
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.processes import TlsKeys

_READ_BYTES = 1 << 16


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


def tls_context(
    keys: TlsKeys, values: Mapping[str, str], is_server: bool, is_http2: bool
) -> ssl.SSLContext:
    """Makes the TLS settings for Winnow's end of a connection that it intercepts.

    Winnow poses as the real peer, so it loads that peer's certificate and key. Their paths may use
    variables such as {here}, which are filled in from `values`.
    """
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if is_server:
        context.num_tickets = 0  # unread, they would turn a caller's close into a reset
    if is_http2:
        context.set_alpn_protocols(["h2"])
    files = (keys.cert, keys.key)
    if keys.client_cert and not is_server:
        files = (keys.client_cert, keys.client_key or keys.client_cert)
    cert, key = (Path(values["here"], expand(path, values)) for path in files)
    try:
        context.load_cert_chain(cert, key, password="")  # or OpenSSL would ask on the terminal
    except OSError as error:
        raise StartError(
            f"cannot use {files[0]} and {files[1]} for TLS: {error.strerror} "
            "(they must be PEM files, and the key must have no password)"
        ) from error
    return context


class TlsWire(Wire):
    """A connection whose user reads and writes plain bytes, which travel over TLS. What is written
    before the handshake has ended is sent after it.
    """

    def __init__(
        self, context: ssl.SSLContext, on_error: Callable[[str], None], *of_a_wire: Any
    ) -> None:
        super().__init__(*of_a_wire)
        self._on_clear_data, self._on_data = self._on_data, self._decrypt
        self._on_error = on_error
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=is_server)
        self._unencrypted = b""
        self._has_shaken_hands = False
        self.may_be_cut_short = True
        self._decrypt(b"")  # a client speaks first

    @property
    def has_unsent(self) -> bool:
        return super().has_unsent or bool(self._unencrypted and self._is_reading)

    def write(self, data: bytes) -> None:
        self._unencrypted += data
        self._encrypt()

    def end_writing(self, *, is_whole: bool = True) -> None:
        if is_whole:
            with suppress(ssl.SSLError):
                self._tls.unwrap()  # sends close_notify, and does not wait for the answer
        else:
            self._on_error = lambda _reason: None  # the reader may well answer with an alert
        self._encrypt()
        self.flush()
        super().end_writing()

    def _encrypt(self) -> None:
        if self._unencrypted and self._has_shaken_hands:
            with suppress(ssl.SSLError):  # `read` will report the broken connection
                self._tls.write(self._unencrypted)
            self._unencrypted = b""
        if self._outgoing.pending:
            super().write(self._outgoing.read())

    def _decrypt(self, data: bytes) -> None:
        self._incoming.write(data)
        clear, has_ended = b"", True
        try:
            if not self._has_shaken_hands:
                self._tls.do_handshake()
                self._has_shaken_hands = True
            while piece := self._tls.read(_READ_BYTES):
                clear += piece
            self.may_be_cut_short = False
        except ssl.SSLWantReadError:
            has_ended = False
        except ssl.SSLZeroReturnError:
            self.may_be_cut_short = False
        except ssl.SSLError as error:
            self._on_error(str(error.reason).lower().replace("_", " "))
        self._encrypt()
        if clear:
            self._on_clear_data(clear)
        if has_ended and self.is_open:
            self._end()
