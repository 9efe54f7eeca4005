"""How to reach a server outside the farm, by this machine's settings for proxies and certificates.

httpx would read those itself, but it fails on entries of NO_PROXY that other programs take, such as
an IPv6 network.
"""

import urllib.request
from typing import Any

import httpx

from winnow.trace.errors import BadInputError


def settings_to_reach(url: str) -> dict[str, Any]:
    """The arguments of an httpx client. Raises BadInputError, which names the variable at fault."""
    (scheme, _, rest), proxies = url.lower().partition("://"), urllib.request.getproxies()
    proxy = proxies.get(scheme) or proxies.get("all")
    if not proxy or urllib.request.proxy_bypass(rest.partition("/")[0].rpartition("@")[2]):
        proxy = None
    elif "://" not in proxy:
        proxy = f"http://{proxy}"
    try:
        verify = httpx.create_ssl_context()
    except OSError as error:
        raise BadInputError(f"SSL_CERT_FILE cannot be loaded: {error}") from error
    try:
        httpx.HTTPTransport(verify=verify, proxy=proxy).close()
    except (ImportError, ValueError, httpx.InvalidURL) as error:
        names = f"{scheme.upper()}_PROXY or ALL_PROXY"
        raise BadInputError(f"{names} must name an http or https proxy") from error
    return {"proxy": proxy, "verify": verify, "trust_env": False}
