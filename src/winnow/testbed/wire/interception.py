"""Stands between two of the target's processes that speak TLS, and agrees to nothing by itself.

    caller                   Winnow                    callee
      ── its offers ──────────>  ── the same offers ────>     name, versions, ciphers, protocols
      <── the same choice ─────  <── its choice ─────────     or its refusal
      <── the same request ────  <── its request ────────     for a certificate, and how to sign
      ── a certificate, or none >  ── the same ─────────>

So Winnow's handshake with the callee waits in its middle, until the caller's has ended. If Winnow
cannot do as one end did, it says so, and the run has no verdict.
"""

import re
import ssl
from base64 import b64decode, encodebytes
from collections.abc import Callable
from functools import cache
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Any

from winnow.protocols import tls_hellos
from winnow.protocols.tls_hellos import TLS_1_3, first_record, read_client_hello, read_server_hello
from winnow.testbed.system.poller import Wire
from winnow.testbed.wire.tls import OnError, TlsIdentity, TlsWire
from winnow.testbed.wire.tls_signatures import CertificateRequests, ask_only_for, offer_only

_AT_ANY_TIME = 0x200000  # OpenSSL's X509_V_FLAG_NO_CHECK_TIME
_CERTIFICATE = re.compile(rb"-----BEGIN CERTIFICATE-----([^-]*)")
# What `openssl x509 -addtrust clientAuth` appends to a certificate, and how it writes the whole.
_TRUSTED_AS_A_CLIENT = bytes.fromhex("300c300a06082b06010505070302")
_TRUSTED_CERTIFICATE = b"-----BEGIN TRUSTED CERTIFICATE-----\n%s-----END TRUSTED CERTIFICATE-----\n"
_ALL_CIPHERS = "ALL:!aNULL:!PSK:!SRP:@SECLEVEL=0"  # which are too weak is for the two ends to say
_X25519, _CURVES = 29, {23: "prime256v1", 24: "secp384r1", 25: "secp521r1"}
_LAST_FLIGHT_BYTES = 80  # at most, from a client of TLS 1.3 that was asked for no certificate
_NOT_OFFERED = "the callee chose a cipher or a group that only Winnow had offered"
_ANOTHER_CERTIFICATE = "the callee shows another certificate than the one that `tls` names"
# With these errors it is Winnow that refuses, where the real peer might not have.
_OWN_REFUSALS = ("NO_SHARED_", "NO_SUITABLE_", "NO_CIPHERS_", "NO_PROTOCOLS_", "UNSUPPORTED_PROTO")


class Interception:
    """Opens both ends of the connections from one process to a port of another.

    The keys are not read before the first connection, since the controller may make them itself.
    Reading one takes a millisecond, which not every connection should pay.
    """

    def __init__(
        self,
        caller: TlsIdentity,
        callee: TlsIdentity,
        on_error: OnError,
        on_unlike: Callable[[str], None],
    ) -> None:
        self._caller, self._callee, self._on_error = caller, callee, on_error
        self.on_unlike, self.requests = on_unlike, CertificateRequests()
        self._callees_certificates: set[bytes] = set()
        self.as_caller, self.as_callee = cache(self._callers_context), cache(self._callees_context)

    def _callers_context(
        self, offers: tls_hellos.ClientHello, shows_certificate: bool
    ) -> ssl.SSLContext:
        context = self._caller.context(shows_certificate)
        _limit(context, offers.versions, offers.protocols)
        context.post_handshake_auth = offers.may_be_asked_later
        names = {each["id"] & 0xFFFF: each["name"] for each in context.get_ciphers()}
        # Those of TLS 1.3 begin so, and cannot be chosen here.
        offered = (names[each] for each in offers.ciphers if each in names)
        if older := [name for name in offered if not name.startswith("TLS_")]:
            context.set_ciphers(":".join([*older, "@SECLEVEL=0"]))
        if curves := _curves_in_place_of_the_usual(offers):
            context.set_ecdh_curve(curves[0])
        if not offer_only(context, offers.signatures):
            self.on_unlike("Winnow cannot offer just the caller's signature algorithms")
        self.requests.watch(context)
        return context

    def _callees_context(
        self, version: int, protocol: str, signatures: tuple[int, ...]
    ) -> ssl.SSLContext:
        context = self._callee.context()
        self._read_the_callees_certificate()
        if signatures and not ask_only_for(context, signatures):
            self.on_unlike("Winnow cannot ask for just the callee's signature algorithms")
        _limit(context, (version,), (protocol,) if protocol else ())
        context.num_tickets = 0  # unread, they would turn a caller's close into a reset
        context.verify_mode = ssl.CERT_OPTIONAL
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN | _AT_ANY_TIME
        # Winnow asks only whether it is that certificate. Whether it is valid is up to the callee.
        with self._caller.files() as (cert, _), NamedTemporaryFile() as trusted:
            marked = encodebytes(_first_certificate_in(cert) + _TRUSTED_AS_A_CLIENT)
            trusted.write(_TRUSTED_CERTIFICATE % marked)
            trusted.flush()
            context.load_verify_locations(trusted.name)
        return context

    def check_the_callee(self, shown: bytes | None) -> None:
        """The caller has judged the certificate that `tls` names, which the callee may not use."""
        if shown not in self._callees_certificates:
            self._read_the_callees_certificate()  # it may have been renewed
        if shown not in self._callees_certificates:
            self.on_unlike(_ANOTHER_CERTIFICATE)

    def _read_the_callees_certificate(self) -> None:
        with self._callee.files() as (cert, _):
            self._callees_certificates.add(_first_certificate_in(cert))

    def opener(self) -> Callable[..., Wire]:
        """For one connection. Call it for the caller's socket, and then for the callee's."""
        wires: list[TlsWire] = []

        def open_wire(*of_a_wire: Any, is_urgent: bool) -> Wire:
            wires.append(TlsWire(self._note_error, *of_a_wire, is_urgent))
            if len(wires) == 2:
                _Handshakes(self, *wires).begin()
            return wires[-1]

        return open_wire

    def _note_error(self, error: ssl.SSLError) -> None:
        self._on_error(error)
        if str(error.reason).startswith(_OWN_REFUSALS):
            self.on_unlike("Winnow's own TLS lacks what the two ends need")


def _first_certificate_in(path: Path) -> bytes:
    first = _CERTIFICATE.search(path.read_bytes())
    return b64decode(first[1] if first else b"")


def _curves_in_place_of_the_usual(offers: tls_hellos.ClientHello) -> list[str]:
    """Those of a caller that lacks Winnow's first choice. `ssl` can offer only one of them."""
    is_unusual = TLS_1_3 in offers.versions and _X25519 not in offers.groups
    return [_CURVES[each] for each in offers.groups if is_unusual and each in _CURVES]


def _limit(context: ssl.SSLContext, versions: tuple[int, ...], protocols: tuple[str, ...]) -> None:
    context.set_ciphers(_ALL_CIPHERS)
    if usable := [ssl.TLSVersion(it) for it in versions if TLS_1_3 - 1 <= it <= TLS_1_3]:
        context.minimum_version, context.maximum_version = min(usable), max(usable)
    if protocols:
        context.set_alpn_protocols(protocols)


class _Handshakes:
    """The two handshakes of one connection."""

    def __init__(self, interception: Interception, to_caller: TlsWire, to_callee: TlsWire) -> None:
        self._interception, self._to_caller, self._to_callee = interception, to_caller, to_callee
        self._version = TLS_1_3

    def begin(self) -> None:
        self._to_caller.on_held = self._pass_on_the_offers
        self._to_callee.on_handshake = self._check_the_callee

    def _check_the_callee(self) -> None:
        self._interception.check_the_callee(self._to_callee.tls.getpeercert(binary_form=True))

    def _pass_on_the_offers(self, held: bytes) -> None:
        if record := first_record(held):
            self._to_caller.on_held = None
            offers = read_client_hello(record)
            self._offers = offers._replace(server_name=None)
            if not offers.versions:  # it is no TLS, which any callee would refuse as Winnow does
                self._pass_on_the_choice("")
                return
            self._to_callee.on_held = self._await_the_choice
            self._to_callee.prepare(
                self._interception.as_caller(self._offers, True), offers.server_name
            )
            self._to_callee.read_held(0)

    def _await_the_choice(self, _held: bytes) -> None:
        to_callee = self._to_callee
        while to_callee.on_held and to_callee.is_open and (record := first_record(to_callee.held)):
            if record.startswith(tls_hellos.HANDSHAKE):
                choice = read_server_hello(record)
                self._version = choice.version
                if choice.cipher not in self._offers.ciphers or (
                    choice.group and choice.group not in self._offers.groups
                ):
                    self._interception.on_unlike(_NOT_OFFERED)
                if CertificateRequests.can_be_seen() and not choice.asks_to_retry:
                    to_callee.is_muted, to_callee.on_held = True, self._await_any_request
                    self._await_any_request(to_callee.held)
                    return
                if choice.version != TLS_1_3 or not (
                    choice.asks_to_retry or self._offers.protocols
                ):
                    self._pass_on_the_choice(choice.protocol)
                else:
                    to_callee.read_held(len(record))
            elif record.startswith(tls_hellos.CHANGE_OF_CIPHER):
                to_callee.read_held(len(record))
            elif record.startswith(tls_hellos.ENCRYPTED):
                to_callee.is_muted = True
                to_callee.read_held(len(record))
                self._pass_on_the_choice(to_callee.tls.selected_alpn_protocol() or "")
            else:  # a refusal, or no TLS at all
                if len(_curves_in_place_of_the_usual(self._offers)) > 1:
                    self._interception.on_unlike("Winnow offered only one of the caller's curves")
                self._to_caller.write_unencrypted(record)
                to_callee.release()

    def _await_any_request(self, held: bytes) -> None:
        """Reads the callee's answer until Winnow would have to show a certificate or to reply."""
        to_callee, requests = self._to_callee, self._interception.requests
        requests.stops, requests.latest = True, ()
        try:
            to_callee.read_held(len(held))
        finally:
            requests.stops = False
        if to_callee.is_open and (requests.latest or to_callee.muted_bytes):
            self._pass_on_the_choice(to_callee.tls.selected_alpn_protocol() or "", requests.latest)

    def _pass_on_the_choice(self, protocol: str, signatures: tuple[int, ...] = ()) -> None:
        self._to_callee.on_held = None
        self._to_caller.on_handshake = self._pass_on_the_certificate
        context = self._interception.as_callee(self._version, protocol, signatures)
        self._to_caller.prepare(context).release()

    def _pass_on_the_certificate(self) -> None:
        to_callee = self._to_callee
        if not self._to_caller.tls.getpeercert(binary_form=True):
            # A callee that sends its whole answer in one record leaves no place to wait at.
            if to_callee.muted_bytes > _LAST_FLIGHT_BYTES and not CertificateRequests.can_be_seen():
                self._interception.on_unlike("Winnow had a certificate where the caller had none")
            to_callee.tls.context = self._interception.as_caller(self._offers, False)
        to_callee.release()
