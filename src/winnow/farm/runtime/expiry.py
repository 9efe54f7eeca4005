"""Finds out when TLS certificates expire: those in a file, and those that servers present."""

import asyncio
import contextlib
import ssl
import time
from collections.abc import Mapping

WARN_BEFORE_S = 30 * 86400
HANDSHAKE_S = 1.0
ADVICE = "docs/operations.md, Renewing certificates"


def expiry_of(pem: str, of_any: bool = False) -> float:
    """The Unix time at which a chain expires, which is when any of its certificates does.

    With `of_any` they are alternatives, as in a file of authorities, and the last to expire counts.
    """
    from cryptography import x509

    chain = x509.load_pem_x509_certificates(pem.encode())
    return (max if of_any else min)(each.not_valid_after_utc.timestamp() for each in chain)


def warning_about(owner: str, expiry_unix_s: float) -> str | None:
    """A sentence for the operator, if this certificate has expired or soon will."""
    if (left_s := expiry_unix_s - time.time()) > WARN_BEFORE_S:
        return None
    date = time.strftime("%Y-%m-%d at %H:%M UTC", time.gmtime(expiry_unix_s))
    return f"The certificate of {owner} {'expires' if left_s > 0 else 'expired'} on {date}"


async def expiries_at(servers: Mapping[str, tuple[str, int]]) -> dict[str, float]:
    """When the certificate of each server that answers expires, by the server's name.

    A server that was not restarted still presents its old certificate, whatever its file holds.
    """
    # An expired certificate must be readable too. Nothing is sent over these connections.
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    found: dict[str, float] = {}

    async def ask(name: str, host: str, port: int) -> None:
        with contextlib.suppress(OSError, ValueError):
            async with asyncio.timeout(HANDSHAKE_S):
                _, writer = await asyncio.open_connection(host, port, ssl=context)
            presented = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
            writer.transport.abort()
            found[name] = expiry_of(ssl.DER_cert_to_PEM_cert(presented))

    await asyncio.gather(*(ask(name, *address) for name, address in servers.items()))
    return found
