"""Open bugs of labs. Each test asserts what a user should get, and is expected to fail."""

import shutil
from pathlib import Path

import pytest

from tests.builds.image_archives import saved_image, tar_of
from tests.open_bugs import open_bug
from tests.testbed.routers.test_kernels import run
from tests.testbed.routers.test_labs import CONFIGURATION, OF_FRR, SETTLE, SETUPS, STATIC, imported
from winnow.onboarding import frr
from winnow.onboarding.compose import image_file
from winnow.onboarding.lab import LabImport
from winnow.testbed.errors import ControllerError, StartError
from winnow.trace.errors import BadInputError

pytestmark = pytest.mark.skipif(not shutil.which("ip"), reason="iproute2 is not installed")
needs_frr = pytest.mark.skipif(
    not Path("/usr/lib/frr/bgpd").exists(), reason="frr is not installed"
)

GATEWAY_OF_A = "ip route replace default via 192.168.1.1"
ROUTE_TO_B = "ip route add 100.64.2.0/24 via 10.0.0.1"
CONFIGURATIONS = {f"r{it}.conf": CONFIGURATION.replace("N", it) for it in "12"}
TWO_HOSTS_ON_A_LAN = """
    a: {exec: [ip addr add 192.168.1.2/24 dev eth1]}
    b: {exec: [ip addr add 192.168.1.3/24 dev eth1]}
  links:
"""


def verdict_of(folder: Path) -> str:
    """Runs a lab. Gives "clean", the invariant that broke, or why there is no verdict."""
    text = (folder / "target.toml").read_text().replace("grace = 420", "grace = 2")
    try:
        summary = run(folder, text, SETTLE, spec=str(folder / "lab.clab.yml"))
    except (BadInputError, ControllerError, StartError) as error:
        return str(error)
    if summary.violation:
        return summary.violation.invariant
    return summary.unjudged or summary.outcome.ending


def with_east(old: str, new: str) -> dict[str, str]:
    return SETUPS | {"east.sh": SETUPS["east.sh"].replace(old, new)}


@open_bug("a host on a bridge sends to its addressee's MAC address without asking for it")
def test_a_lan_that_carries_no_broadcast_is_a_blackhole(tmp_path: Path) -> None:
    text = f"""
topology:
  defaults: {{kind: linux}}
  nodes:
    lan:
      kind: bridge
      exec:
        - ip link set p1 type bridge_slave bcast_flood off
        - ip link set p2 type bridge_slave bcast_flood off
    {TWO_HOSTS_ON_A_LAN}
    - endpoints: ["a:eth1", "lan:p1"]
    - endpoints: ["b:eth1", "lan:p2"]
"""
    imported(tmp_path, text, {})
    assert verdict_of(tmp_path) == "blackhole"


@needs_frr
@open_bug("only `init` reads the file `daemons`")
def test_a_daemon_that_is_switched_off_after_init_does_not_run(tmp_path: Path) -> None:
    imported(tmp_path, OF_FRR, CONFIGURATIONS | {"daemons": "bgpd=yes\n"})
    (tmp_path / "daemons").write_text("bgpd=no\n")
    assert verdict_of(tmp_path) == "blackhole"


@open_bug("Winnow turns IPv6 forwarding on in every node, though a container starts without it")
def test_a_lab_that_forgets_ipv6_forwarding_is_a_blackhole(tmp_path: Path) -> None:
    of_a = "ip -6 addr add 2001:a::2/64 dev eth1, ip -6 route add default via 2001:a::1"
    text = STATIC.replace(GATEWAY_OF_A, f"{GATEWAY_OF_A}, {of_a}")
    text = text.replace("labels: {", 'labels: {ipv6: "2001:b::2/64", ')
    more = {
        "east.sh": "ip a add 2001:a::1/64 dev swp2; ip a add fe80::1/64 dev swp1\n"
        "ip r add 2001:b::/64 via fe80::2 dev swp1",
        "west.sh": "ip a add 2001:b::1/64 dev e1-2; ip a add fe80::2/64 dev e1-1\n"
        "ip r add 2001:a::/64 via fe80::1 dev e1-1",
    }
    imported(tmp_path, text, {name: f"{SETUPS[name]}\n{more[name]}" for name in SETUPS})
    assert verdict_of(tmp_path) == "blackhole"


@open_bug("only a link's ends and type are read")
def test_a_links_mtu_is_honoured_or_named(tmp_path: Path) -> None:
    text = STATIC.replace('"west:e1-1"]', '"west:e1-1"]\n      mtu: 9000')
    only_if_large = f"if ip link show swp1 | grep -q 'mtu 9000'; then {ROUTE_TO_B}; fi"
    lab = imported(tmp_path, text, with_east(ROUTE_TO_B, only_if_large))
    assert "mtu" in str(lab.left_out) or verdict_of(tmp_path) == "clean"


@open_bug("the daemons are guessed from the configuration, and the image's file is not read")
def test_a_daemon_that_an_image_switches_off_does_not_run(tmp_path: Path) -> None:
    text = OF_FRR.replace(', "daemons:/etc/frr/daemons"', "")
    text = text.replace("{kind: frr}", "{kind: frr, image: frr}")
    for name, content in (CONFIGURATIONS | {"lab.clab.yml": text}).items():
        (tmp_path / name).write_text(content)
    image = saved_image({"etc/frr/daemons": b"bgpd=no\n"})
    (path := tmp_path / image_file("frr")).parent.mkdir(exist_ok=True)
    path.write_bytes(tar_of(image))
    lab = LabImport(tmp_path / "lab.clab.yml", tmp_path, uses_images=True)
    of_r2 = lab.target_text().partition("[routers.nodes.r2]")[2]
    assert "bgpd" not in of_r2 or "daemons" in str(lab.left_out)


@open_bug("a node has the machine's /sys")
def test_a_node_finds_its_own_links_in_sys(tmp_path: Path) -> None:
    only_if_there = f"if [ -e /sys/class/net/swp1 ]; then {ROUTE_TO_B}; fi"
    imported(tmp_path, STATIC, with_east(ROUTE_TO_B, only_if_there))
    assert verdict_of(tmp_path) == "clean"


@open_bug("a host with no gateway asks only for the addresses of the node at its cable")
def test_a_host_behind_a_bridge_that_names_no_gateway_uses_its_router(tmp_path: Path) -> None:
    imported(tmp_path, STATIC.replace(f", {GATEWAY_OF_A}", ""), SETUPS)
    assert verdict_of(tmp_path) == "clean"


@open_bug("`init` fixes a bridge's ports in the target")
def test_a_host_that_is_added_after_init_joins_its_bridge(tmp_path: Path) -> None:
    imported(tmp_path, STATIC, SETUPS)
    added = """    c: {labels: {ip: 192.168.1.3/24, gateway: 192.168.1.1}}
  links:"""
    text = STATIC.replace("  links:", added) + '    - endpoints: ["c:eth1", "lan:p3"]\n'
    (tmp_path / "lab.clab.yml").write_text(text)
    assert verdict_of(tmp_path) == "clean"


@open_bug("`grace` leaves out this timer")
@pytest.mark.parametrize(
    ("configuration", "wait_s"),
    [
        ("frr defaults datacenter\nrouter bgp 1\n update-delay 120", 120),
        # RFC 8966 has a router remember a source, such as one that has rebooted, for 3 minutes.
        ("router babel\n network eth1", 180),
    ],
    ids=["update-delay", "babel"],
)
def test_the_grace_of_a_lab_outlasts_what_its_routers_wait_for(
    configuration: str, wait_s: int
) -> None:
    assert frr.recovery_s(frr.daemons_of(None, configuration), configuration) > wait_s


@open_bug("a probe gets the highest TTL at every hop")
def test_a_tunnel_whose_packets_expire_on_the_way_is_a_blackhole(tmp_path: Path) -> None:
    text = f"""
topology:
  defaults: {{kind: linux}}
  groups: {{routers: {{binds: ["__clabNodeName__.sh:/setup.sh"], exec: [sh /setup.sh]}}}}
  nodes:
    r1: {{group: routers}}
    r2: {{group: routers}}
    r3: {{group: routers}}
    {TWO_HOSTS_ON_A_LAN}
    - endpoints: ["r1:eth1", "r3:eth1"]
    - endpoints: ["r2:eth1", "r3:eth2"]
    - endpoints: ["a:eth1", "r1:eth2"]
    - endpoints: ["b:eth1", "r2:eth2"]
"""
    setups = {
        f"r{own}.sh": f"""ip a add 10.9.{own}.1/24 dev eth1; ip r add 10.9.0.0/16 via 10.9.{own}.3
        ip link add br0 up type bridge; ip link set eth2 master br0
        ip link add vni10 up master br0 type vxlan id 10 dstport 4789 \
            local 10.9.{own}.1 remote 10.9.{3 - own}.1 ttl 1"""
        for own in (1, 2)
    }
    setups["r3.sh"] = "ip a add 10.9.1.3/24 dev eth1; ip a add 10.9.2.3/24 dev eth2"
    imported(tmp_path, text, setups)
    assert verdict_of(tmp_path) == "blackhole"


@open_bug("of a host's routes to one prefix the last counts, whatever its metric")
@pytest.mark.parametrize(("first", "spare", "verdict"), [(1, 9, "clean"), (9, 1, "blackhole")])
def test_a_host_sends_by_its_route_with_the_lowest_metric(
    tmp_path: Path, first: int, spare: int, verdict: str
) -> None:
    routes = f"ip route add default via 192.168.1.{first} metric 10, "
    routes += f"ip route add default via 192.168.1.{spare} metric 20"
    imported(tmp_path, STATIC.replace(GATEWAY_OF_A, routes), SETUPS)
    assert verdict_of(tmp_path) == verdict


@open_bug("the shell gets both dollars, and reads them as its process id")
def test_two_dollars_in_a_lab_stand_for_one(tmp_path: Path) -> None:
    command = "sh -c 'for i in 1; do ip route add 100.64.2.0/24 via 10.0.0.1 dev swp$$i; done'"
    text = STATIC.replace("ip route del default", f'"{command}"')
    imported(tmp_path, text, with_east(ROUTE_TO_B, ""))
    assert verdict_of(tmp_path) == "clean"


@open_bug("Winnow waits for no answer to ARP that the kernel puts off")
def test_a_gateway_that_only_a_macvlan_or_proxy_arp_answers_for_passes(tmp_path: Path) -> None:
    """Either answer may be in time by chance, so several runs must pass."""
    by_a_macvlan = """ip link add gw link swp2 up type macvlan mode bridge
    ip a add 192.168.1.254/32 dev gw; echo 1 > /proc/sys/net/ipv4/conf/all/arp_ignore"""
    by_proxy = """ip route add 192.168.1.254/32 via 10.0.0.1
    echo 1 > /proc/sys/net/ipv4/conf/swp2/proxy_arp
    echo 300 > /proc/sys/net/ipv4/neigh/swp2/proxy_delay"""
    text = STATIC.replace("via 192.168.1.1", "via 192.168.1.254")
    for answering in (by_a_macvlan, by_proxy) * 3:
        imported(tmp_path, text, with_east(ROUTE_TO_B, f"{ROUTE_TO_B}\n{answering}"))
        assert verdict_of(tmp_path) == "clean"


@needs_frr
@open_bug("frr.sh removes `--daemon` only after a space")
def test_a_daemons_options_may_begin_with_the_one_that_detaches_it(tmp_path: Path) -> None:
    daemons = 'bgpd=yes\nbgpd_options="--daemon -A 127.0.0.1"\n'
    imported(tmp_path, OF_FRR, CONFIGURATIONS | {"daemons": daemons})
    assert verdict_of(tmp_path) == "clean"


@open_bug("the number in a node's name becomes its switch's, however large it is")
def test_routers_may_be_named_after_their_autonomous_systems(tmp_path: Path) -> None:
    text = STATIC.replace("east", "as65001").replace("west", "as65002").replace("lan", "lan3")
    imported(tmp_path, text, {"as65001.sh": SETUPS["east.sh"], "as65002.sh": SETUPS["west.sh"]})
    assert verdict_of(tmp_path) == "clean"
