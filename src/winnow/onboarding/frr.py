"""What a lab's files say about one node's FRR: which daemons run, and how slowly they recover."""

import re

# What switches each daemon on in a configuration, and the seconds that it may need to recover with
# its default timers: to miss a silent neighbour, to meet it again, and to spread the news.
_DAEMONS = {
    "zebra": ("", 10),
    "staticd": ("", 0),
    "bfdd": (r"\bbfd\b", 0),
    "bgpd": ("router bgp", 0),
    "ospfd": (r"router ospf\b", 90),
    "ospf6d": ("router ospf6", 90),
    "isisd": ("router isis", 120),
    "fabricd": ("router openfabric", 120),
    "ripd": (r"router rip\b", 330),
    "ripngd": ("router ripng", 330),
    "babeld": ("router babel", 90),
    "eigrpd": ("router eigrp", 60),
    "vrrpd": (r"^\s*vrrp ", 10),
    "pbrd": ("pbr-map", 0),
    "pimd": (r"\bip pim\b", 0),
    "pim6d": (r"\bipv6 pim\b", 0),
    "ldpd": ("mpls ldp", 180),
    "nhrpd": (r"\bip nhrp\b", 0),
    "pathd": ("traffic-eng", 0),
    "sharpd": (r"^sharp\b", 0),
}
DAEMONS = tuple(_DAEMONS)
_RESTART_S = 120


def daemons_of(switches: str | None, configuration: str) -> list[str]:
    """`switches` is the file `daemons`. Without one, those run that the configuration needs."""
    if switches is None:
        return [it for it, (sign, _) in _DAEMONS.items() if re.search(sign, configuration, re.M)]
    values = dict(re.findall(r"""(?m)^\s*(\w+)=["']?(\w*)""", switches))
    values |= {"zebra": "yes", "staticd": "yes"}
    return [name for name in _DAEMONS if values.get(name, "") not in ("", "no", "0")]


def recovery_s(daemons: list[str], configuration: str) -> int:
    """An upper bound. BGP may wait for an IGP, so their times add up."""

    def longest(pattern: str, default_s: int) -> int:
        return max([default_s, *map(int, re.findall(pattern, configuration))])

    used = [it for it in daemons if re.search(_DAEMONS[it][0], configuration, re.M)]
    seconds = max(_DAEMONS[name][1] for name in used)
    seconds += 2 * longest(r"dead-interval (\d+)", 40) - 80
    if "bgpd" in used:
        is_quick = re.search(r"defaults datacenter|frr_profile=.?datacenter", configuration)
        hold_s, connect_s = (9, 10) if is_quick else (180, 120)
        hold_s = 0 if "timers bgp" in configuration else hold_s
        seconds += longest(r"timers (?:bgp )?\d+ (\d+)", hold_s) + 30
        seconds += longest(r"timers connect (\d+)", connect_s)
        if re.search(r"(?m)^\s*(bgp|neighbor \S+) graceful-restart", configuration):
            seconds += longest(r"restart-time (\d+)", _RESTART_S)
    return seconds
