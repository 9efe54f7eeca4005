"""Reads and sets the signature algorithms that the ends of TLS take. Python's `ssl` has no calls
for that before 3.15, so this asks the OpenSSL which it has loaded.
"""

import ctypes
import ssl
import sys
from collections.abc import Collection, Sequence
from functools import cache
from importlib import import_module

_SET_OFFERED, _SET_FOR_OWN_CERTIFICATE = 98, 102  # SSL_CTRL_SET_[CLIENT_]SIGALGS_LIST
_NAMES = {  # of RFC 8446, 4.2.3
    0x0403: "ecdsa_secp256r1_sha256",
    0x0503: "ecdsa_secp384r1_sha384",
    0x0603: "ecdsa_secp521r1_sha512",
    0x0807: "ed25519",
    0x0808: "ed448",
    0x0809: "rsa_pss_pss_sha256",
    0x080A: "rsa_pss_pss_sha384",
    0x080B: "rsa_pss_pss_sha512",
    0x0804: "rsa_pss_rsae_sha256",
    0x0805: "rsa_pss_rsae_sha384",
    0x0806: "rsa_pss_rsae_sha512",
    0x0401: "rsa_pkcs1_sha256",
    0x0501: "rsa_pkcs1_sha384",
    0x0601: "rsa_pkcs1_sha512",
    0x0201: "rsa_pkcs1_sha1",
    0x0203: "ECDSA+SHA1",
}
_USUAL = {0x0403, 0x0804, 0x0401}  # a server with a common key chooses one of these
_OnRequest = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p)
_GO_ON, _STOP = 1, -1


def offer_only(context: ssl.SSLContext, signatures: Sequence[int]) -> bool:
    """Returns False if the server may now choose an algorithm that is not among these."""
    if not signatures:
        return True  # it is for the server to assume some
    known = [each for each in dict.fromkeys(signatures) if each in _NAMES]
    # Without a list of its own, the client's certificate could sign only with those too.
    is_set = _set(context, _SET_FOR_OWN_CERTIFICATE, _NAMES) and _set(context, _SET_OFFERED, known)
    return is_set or _USUAL.issubset(signatures)


def ask_only_for(context: ssl.SSLContext, signatures: Sequence[int]) -> bool:
    """Has a server take a client's certificate only with these. Returns whether it can."""
    known = [each for each in dict.fromkeys(signatures) if each in _NAMES]
    return _set(context, _SET_FOR_OWN_CERTIFICATE, known)


class CertificateRequests:
    """Stops a client's handshake where it is asked for its certificate, and notes the algorithms
    that the server would take. The handshake goes on once it is resumed with `stops` unset.
    """

    def __init__(self) -> None:
        self.stops = False
        self.latest: tuple[int, ...] = ()
        self._callback = _OnRequest(self._note)

    @staticmethod
    def can_be_seen() -> bool:
        return _openssl() is not None

    def watch(self, context: ssl.SSLContext) -> None:
        if openssl := _openssl():
            openssl.SSL_CTX_set_cert_cb(_pointer_of(context), self._callback, None)

    def _note(self, connection: int, _argument: object) -> int:
        if not (self.stops and (openssl := _openssl())):
            return _GO_ON
        low, high, found = ctypes.c_ubyte(), ctypes.c_ubyte(), list[int]()
        answers = None, None, None, ctypes.byref(low), ctypes.byref(high)
        while openssl.SSL_get_sigalgs(ctypes.c_void_p(connection), len(found), *answers):
            found.append(high.value << 8 | low.value)
        self.latest = tuple(found)
        return _STOP


def _pointer_of(context: ssl.SSLContext) -> ctypes.c_void_p:
    """CPython's object begins with its pointer to OpenSSL's, after the header of all objects."""
    return ctypes.c_void_p.from_address(id(context) + object.__basicsize__)


def _set(context: ssl.SSLContext, command: int, signatures: Collection[int]) -> bool:
    if not (signatures and (openssl := _openssl())):
        return False
    names = ":".join(_NAMES[each] for each in signatures).encode()
    return bool(openssl.SSL_CTX_ctrl(_pointer_of(context), command, ctypes.c_long(0), names))


@cache
def _openssl() -> ctypes.PyDLL | None:
    """None if this Python has linked OpenSSL into itself, and hides its functions."""
    library = ctypes.PyDLL(getattr(import_module("_ssl"), "__file__", None))
    is_usable = sys.implementation.name == "cpython" and hasattr(library, "SSL_CTX_ctrl")
    return library if is_usable else None
