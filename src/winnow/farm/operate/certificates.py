"""Makes TLS certificates for a farm's servers, and checks those that an operator brings."""

import contextlib
import datetime
import re
import ssl
from collections.abc import Collection
from pathlib import Path
from typing import NamedTuple

from winnow.farm.config import Identity
from winnow.farm.runtime.handshakes import context_with, shake_hands
from winnow.trace.errors import BadInputError

LASTS = datetime.timedelta(days=10 * 365)

_ORGANIZATION, _UNIT = "Winnow", "farm"
_PEM = r"-----BEGIN ({0})-----.*?-----END \1-----\n?"


class Authority(NamedTuple):
    """The farm's own certificate authority (CA), as PEM.

    `trustme` is imported only when it is needed, since that takes a fifth of a second.
    """

    certificate: str
    key: str

    @classmethod
    def new(cls) -> "Authority":
        import trustme

        made = trustme.CA(organization_name=_ORGANIZATION, organization_unit_name=_UNIT)
        return cls(made.cert_pem.bytes().decode(), made.private_key_pem.bytes().decode())

    def issue(self, hosts: Collection[str]) -> Identity:
        import trustme

        authority = trustme.CA.from_pem(self.certificate.encode(), self.key.encode())
        expiry = datetime.datetime.now(datetime.UTC) + LASTS
        leaf = authority.issue_cert(*sorted(hosts), organization_name="Winnow", not_after=expiry)
        return Identity(
            leaf.cert_chain_pems[0].bytes().decode(), leaf.private_key_pem.bytes().decode()
        )


def read_pem(path: Path) -> str:
    try:
        return path.read_text(errors="replace")
    except OSError as error:
        raise BadInputError(f"{path}: {error.strerror}") from error


def read_identity(path: Path) -> Identity:
    """Reads a PEM file that holds both a private key and its chain of certificates."""
    text = read_pem(path)
    chain, key = (
        "".join(found[0] for found in re.finditer(_PEM.format(kind), text, re.DOTALL))
        for kind in ("CERTIFICATE", "[A-Z ]*PRIVATE KEY")
    )
    identity = Identity(chain, key)
    try:
        context_with(ssl.Purpose.CLIENT_AUTH, identity, None)
    except ssl.SSLError as error:
        raise BadInputError(
            f"{path} is not a certificate with its own key, unencrypted "
            "(`cat key.pem fullchain.pem` makes such a file)"
        ) from error
    return identity


def is_made_by_winnow(authority: str) -> bool:
    """Whether `Authority.new` has made this CA, going by the name in its certificate."""
    with contextlib.suppress(ssl.SSLError):
        certificates = ssl.create_default_context(cadata=authority).get_ca_certs()
        name = ((("organizationName", _ORGANIZATION),), (("organizationalUnitName", _UNIT),))
        return [each["subject"] for each in certificates] == [name]
    return False


def is_issued_by_winnow(identity: Identity) -> bool:
    """Whether a CA of `Authority.new` has signed this certificate, going by its issuer's name."""
    from cryptography import x509

    with contextlib.suppress(ValueError):
        issuer = x509.load_pem_x509_certificate(identity.certificate.encode()).issuer
        return [part.value for part in issuer] == [_ORGANIZATION, _UNIT]
    return False


def is_signed_by(identity: Identity, authority: str | None) -> bool:
    with contextlib.suppress(ssl.SSLError):
        if authority is not None:
            shake_hands(identity, authority, None)
            return True
    return False


def require_fit_for_stores(identity: Identity, authority: str, hosts: Collection[str]) -> None:
    """Raises BadInputError unless the stores could use this certificate for TLS.

    It must name every host, and be valid for both servers and clients, since stores call each
    other.
    """
    for host in sorted(hosts):
        try:
            shake_hands(identity, authority, host, both_ways=True)
        except ssl.SSLError as error:
            raise BadInputError(
                f"the stores' certificate will not do for {host}: {error} (it must name every "
                "store, and be good for servers and clients; give one with --store-certificate)"
            ) from error
