"""Tries a TLS certificate out, with no network."""

import contextlib
import ssl
import tempfile

from winnow.farm.config import Identity


def shake_hands(
    identity: Identity, authority: str, host: str | None, both_ways: bool = False
) -> None:
    """Makes a TLS handshake in memory, with this certificate. Raises SSLError if that fails."""
    server = context_with(ssl.Purpose.CLIENT_AUTH, identity, authority)
    server.verify_mode = ssl.CERT_REQUIRED if both_ways else ssl.CERT_NONE
    client = context_with(ssl.Purpose.SERVER_AUTH, identity, authority)
    client.check_hostname = host is not None
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    ends = (
        client.wrap_bio(back, there, server_hostname=host),
        server.wrap_bio(there, back, server_side=True),
    )
    for end in ends * 3:  # no version of TLS takes more round trips
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()


def context_with(purpose: ssl.Purpose, identity: Identity, authority: str | None) -> ssl.SSLContext:
    context = ssl.create_default_context(purpose, cadata=authority)
    with tempfile.NamedTemporaryFile("w") as pem:
        pem.write(f"{identity.key}\n{identity.certificate}")
        pem.flush()
        context.load_cert_chain(pem.name, password="")
    return context
