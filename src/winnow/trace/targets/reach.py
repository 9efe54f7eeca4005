"""Rules that say who must and who must not reach whom, as a target or a topology states them."""

import re
from typing import Literal

from msgspec import Struct, field

from winnow.trace.flaws import FlawError, Keys

Expectation = Literal["reach", "block", "either"]

ANYONE = "*"
# Kinds of traffic are "udp:PORT", "tcp:PORT", "icmp" and "broadcast". Between routers
# there are also "udp6:PORT" and "tcp6:PORT", which are of IPv6.
PLAIN_TRAFFIC = "udp:9"
BROADCAST = "broadcast"


class ReachRule(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    # Each is a host's name, a tenant, or ANYONE.
    sender: str = field(default=ANYONE, name="from")
    to: str = ANYONE
    traffic: str | None = None  # None is every kind
    expect: Expectation


def check_traffic(traffic: str | None, keys: Keys) -> None:
    """Refuses a text that names no kind of traffic. None means every kind, and passes."""
    found = re.fullmatch(r"icmp|broadcast|(?:udp|tcp)6?:(0|[1-9][0-9]{0,4})", traffic or "")
    if traffic is not None and (not found or int(found[1] or 0) > 0xFFFF):
        remedy = "write it like udp:53, tcp:22, icmp or broadcast"
        raise FlawError(keys, f'"{traffic}" is no kind of traffic ({remedy})')


def is_of_ipv6(traffic: str | None) -> bool:
    return (traffic or "").partition(":")[0].endswith("6")
