"""Sets the signature algorithms that a client of TLS offers. Python's `ssl` has no call for that
before 3.15, so this asks the OpenSSL which it has loaded.
"""

import ctypes
import ssl
import sys
from collections.abc import Callable, Collection, Sequence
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


def offer_only(context: ssl.SSLContext, signatures: Sequence[int]) -> bool:
    """Returns False if the server may now choose an algorithm that is not among these."""
    if not signatures:
        return True  # it is for the server to assume some
    known = [each for each in dict.fromkeys(signatures) if each in _NAMES]
    # Without a list of its own, the client's certificate could sign only with those too.
    is_set = _set(context, _SET_FOR_OWN_CERTIFICATE, _NAMES) and _set(context, _SET_OFFERED, known)
    return is_set or _USUAL.issubset(signatures)


def _set(context: ssl.SSLContext, command: int, signatures: Collection[int]) -> bool:
    if not (signatures and (control := _control())):
        return False
    # CPython's object begins with its pointer to OpenSSL's, after the header of all objects.
    openssls = ctypes.c_void_p.from_address(id(context) + object.__basicsize__)
    names = ":".join(_NAMES[each] for each in signatures).encode()
    return bool(control(openssls, command, ctypes.c_long(0), names))


@cache
def _control() -> Callable[..., int] | None:
    """None if this Python has linked OpenSSL into itself, and hides its functions."""
    library = ctypes.PyDLL(getattr(import_module("_ssl"), "__file__", None))
    return getattr(library, "SSL_CTX_ctrl", None) if sys.implementation.name == "cpython" else None
