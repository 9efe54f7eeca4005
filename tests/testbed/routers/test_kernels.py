"""What a router's commands see and may do, shown with a shell in place of a daemon."""

import json
import shutil
import sys
from pathlib import Path

import pytest

from winnow import api
from winnow.testbed.errors import ControllerError
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.testbed.routers.testbed import MPLS_SETTINGS
from winnow.trace.errors import BadInputError
from winnow.trace.events import Summary
from winnow.trace.scenarios.scenario import load_scenario
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import format_topology, load_topology
from winnow.trace.violation import Hop

pytestmark = pytest.mark.skipif(not shutil.which("ip"), reason="iproute2 is not installed")

TARGET = """
[routers.files]
"start.sh" = '''
%s
exec sleep 1000
'''

[[process]]
name = "shell"
command = ["sh", "{state_dir}/start.sh"]

[check]
startup = 5
grace = 2
%s
"""
ONLY_CRASHES = 'invariants = ["crash"]'


def run(folder: Path, target_text: str, *lines: object, spec: str = "ring:2,hosts=2") -> Summary:
    (folder / "target.toml").write_text(target_text)
    (scenario := folder / "scenario.jsonl").write_text("\n".join(map(json.dumps, lines)))
    target, topology = load_target(folder), load_topology(spec)
    checked = load_scenario(scenario, topology, 1, target=target)
    return record(target, topology, checked, None, Options())


def shell(router: int, script: str) -> object:
    return {"do": "run", "replica": router, "command": ["sh", "-ec", script]}


def test_a_router_may_change_its_own_network_and_nothing_else(tmp_path: Path) -> None:
    forbidden = [
        *(f"unshare --{kind} true" for kind in ("user", "mount", "net", "pid", "uts", "ipc")),
        "mount -t tmpfs none {state_dir}",
        "hostname other",
        "sh -c 'echo 9 > /proc/sys/user/max_mnt_namespaces'",
        "ip link set eth1 netns $PPID",
        "nsenter --target $PPID --net true",
    ]
    attempts = [shell(1, f"if {each}; then exit 1; fi") for each in forbidden]
    allowed = shell(1, "ip route add blackhole 192.0.2.0/24")
    summary = run(tmp_path, TARGET % ("", ONLY_CRASHES), allowed, *attempts)
    assert (summary.inputs, summary.failed_inputs) == (1 + len(attempts), ())


def test_a_reboot_forgets_the_routes_and_a_crash_does_not(tmp_path: Path) -> None:
    summary = run(
        tmp_path,
        TARGET % ("", ONLY_CRASHES),
        shell(1, "ip route add blackhole 192.0.2.0/24; ip route add 192.0.2.9 via 100.64.1.3"),
        {"do": "controller-crash", "replica": 1},
        {"do": "controller-start", "replica": 1},
        shell(1, "test $(ip route | grep -c 192.0.2) = 2"),
        {"do": "switch-down", "switch": 1},
        shell(2, "ip link show eth1 | grep NO-CARRIER"),
        {"do": "switch-up", "switch": 1},
        shell(1, "test $(ip route | grep -c 192.0.2) = 0; ip route | grep '10.0.0.1 dev eth2'"),
        shell(2, "ip link show eth1 | grep LOWER_UP"),
    )
    assert (summary.inputs, summary.failed_inputs, summary.violation) == (9, (), None)


ROUTE = "ip route add default via {{ links[0].neighbour_address }}"
REACH = 'reach = [{ expect = "reach" }]'


def test_routers_with_correct_routes_in_the_main_table_pass(tmp_path: Path) -> None:
    summary = run(tmp_path, TARGET % (f"{ROUTE}; {ROUTE} table 7", REACH), {"do": "settle"})
    assert summary.outcome.ending == "clean"


def test_hosts_of_two_subnets_get_their_packets_at_their_own_mac_addresses(tmp_path: Path) -> None:
    network = json.loads(format_topology(load_topology("ring:2,hosts=2")))
    network["hosts"][1]["ip"] = "10.0.1.2"
    network["subnets"] = [
        {"prefix": f"10.0.{at}.0/24", "gateway_mac": f"02:00:00:00:ff:0{at}"} for at in (0, 1)
    ]
    (path := tmp_path / "network.json").write_text(json.dumps(network))
    summary = run(tmp_path, TARGET % (ROUTE, REACH), {"do": "settle"}, spec=str(path))
    assert summary.outcome.ending == "clean"


def test_a_route_with_no_gateway_that_no_host_is_reached_by_costs_no_verdict(
    tmp_path: Path,
) -> None:
    script = f"{ROUTE.replace('default', '10.0.0.0/8')}; ip route add default dev eth1"
    assert run(tmp_path, TARGET % (script, REACH), {"do": "settle"}).outcome.ending == "clean"


@pytest.mark.parametrize(
    "change",
    [
        "ip link set eth1 address 02:00:00:00:00:0{{ switch }}",
        "ip link set eth1 arp on",
        "ip link set eth1 down; ip link set eth1 up",
        "ip neighbour flush dev eth1 nud all",
    ],
    ids=["its MAC address", "ARP on", "down and up", "its neighbours"],
)
def test_a_router_that_changes_its_interface_still_reaches_its_neighbour(
    tmp_path: Path, change: str
) -> None:
    serves = f"{sys.executable} -c 'from socket import *; create_server((\"\", 179)).accept()'"
    script = f"{change}; {serves}"
    ports = 'ports.bgp = { port = 179, framing = "opaque" }\n[check]'
    calls = (
        f"{sys.executable} -c 'import socket; socket.create_connection((\"100.64.1.3\", 179), 4)'"
    )
    summary = run(
        tmp_path, TARGET.replace("[check]", ports) % (script, ONLY_CRASHES), shell(1, calls)
    )
    assert (summary.inputs, summary.failed_inputs, summary.warnings) == (1, (), ())


OTHER_HOST = "10.0.0.{{ 3 - switch }}"
BY_TABLE_7 = f"{ROUTE} table 7; ip rule add to {OTHER_HOST} lookup 7"
TUNNEL = """ip link add vx type vxlan id 9 dstport 4789 remote {{ links[0].neighbour_address }}
ip address add 192.0.2.{{ switch }}/24 dev vx; ip link set vx up
ip route add default via 192.0.2.{{ 3 - switch }}"""
BRIDGE = """ip link add br0 up type bridge; ip link set eth1 master br0
ip address flush dev eth1; ip address add 192.0.2.{{ switch }}/24 dev br0
ip route add default via 192.0.2.{{ 3 - switch }}"""
OWN_ADDRESSES = """sleep {{ switch - 1 }}; ip address add 192.0.2.{{ switch }}/24 dev eth1
ip route add default via 192.0.2.{{ 3 - switch }}"""
BY_IPV6 = """ip address add fe80::{{ switch }}/64 dev eth1
ip -4 route add default via inet6 fe80::{{ 3 - switch }} dev eth1"""
FORWARDING = {
    "a policy rule": BY_TABLE_7,
    "another device": f"{ROUTE}; ip link add near up type veth peer far",
    "a tunnel": TUNNEL,
    "a bridge": BRIDGE,
    "its own addresses, one of them late": OWN_ADDRESSES,
    "a next hop of IPv6": BY_IPV6,
    "proxy ARP": f"{ROUTE}; ip route add {OTHER_HOST} dev eth1; "
    "echo 1 > /proc/sys/net/ipv4/conf/eth1/proxy_arp; ip ntable change name arp_cache dev eth1 "
    "proxy_delay 0",
}
DROPPING = {
    "a rule that drops": f"{ROUTE}; ip rule add to 10.0.0.0/8 blackhole",
    "no rule": f"{ROUTE}; ip rule add from 192.0.2.0/24 lookup 7; ip rule del lookup main",
    "a gateway that is nobody": "ip route add default via 192.0.2.9 dev eth1 onlink",
    "the local table": f"{ROUTE}; ip route add blackhole 10.0.0.2 table local",
    "a short mask on the loopback": f"{ROUTE}; ip address add 10.0.0.250/24 dev lo",
    "a bridge that is down": f"{ROUTE}; ip link add br0 type bridge; ip link set eth1 master br0",
    "no forwarding": f"{ROUTE}; echo 0 > /proc/sys/net/ipv4/ip_forward",
    "no gateway": "ip route add default dev eth1",
    "no ARP": f"{ROUTE}; ip link set eth1 arp off",
    "a wrong ARP entry": ROUTE + "; ip neighbour replace {{ links[0].neighbour_address }} dev eth1 "
    "lladdr 02:de:ad:00:00:01 nud permanent",
    "a wrong ARP entry for the host": ROUTE + "; ip neighbour replace 10.0.0.{{ switch }} dev eth2 "
    "lladdr 02:de:ad:00:00:01 nud permanent",
    "a policy of IPsec": f"{ROUTE}; ip xfrm policy add dst 10.0.0.0/8 dir fwd action block",
    "a tunnel with two ids": TUNNEL.replace("id 9", "id {{ switch }}"),
}


@pytest.mark.parametrize("script", FORWARDING.values(), ids=FORWARDING)
def test_routers_pass_however_their_kernels_forward(tmp_path: Path, script: str) -> None:
    summary = run(tmp_path, TARGET % (f"set -e\n{script}", REACH), {"do": "settle"})
    assert (summary.outcome.ending, summary.warnings) == ("clean", ())


@pytest.mark.parametrize("script", DROPPING.values(), ids=DROPPING)
def test_whatever_makes_a_kernel_drop_the_hosts_packets_is_a_blackhole(
    tmp_path: Path, script: str
) -> None:
    violation = run(tmp_path, TARGET % (f"set -e\n{script}", REACH), {"do": "settle"}).violation
    assert violation
    assert violation.invariant == "blackhole"


EDGE = "/proc/sys/net/ipv4/conf/eth2"
EDGE_BRIDGE = """ip link add br0 up type bridge; ip link set eth2 master br0
ip address flush dev eth2; ip route add 10.0.0.{{ switch }} dev br0
echo 1 > /proc/sys/net/ipv4/conf/br0/arp_ignore"""
RENUMBERED = "ip address flush dev eth2; ip route add 10.0.0.{{ switch }} dev eth2"
GATEWAYS = {
    "ignores all": (f"echo 8 > {EDGE}/arp_ignore", False),
    "answers only for its port": (f"echo 1 > {EDGE}/arp_ignore", True),
    "answers only its own subnets": ("echo 2 > /proc/sys/net/ipv4/conf/all/arp_ignore", True),
    "answers for another port": (RENUMBERED, True),
    "has no address to answer for": (f"{RENUMBERED}; echo 1 > {EDGE}/arp_ignore", False),
    "has a bridge with no address": (EDGE_BRIDGE, False),
    "has a bridge with one": (f"{EDGE_BRIDGE}; ip address add 192.0.2.1/32 dev br0", True),
}


@pytest.mark.parametrize(("script", "is_found"), GATEWAYS.values(), ids=GATEWAYS)
def test_a_host_sends_only_if_its_router_answers_its_arp_request(
    tmp_path: Path, script: str, is_found: bool
) -> None:
    network = json.loads(format_topology(load_topology("ring:2,hosts=2")))
    network["subnets"] = [
        {"prefix": f"10.0.0.{at}/32", "gateway_mac": f"02:00:00:00:ff:0{at}"} for at in (1, 2)
    ]
    (path := tmp_path / "network.json").write_text(json.dumps(network))
    text = TARGET % (f"set -e\n{script}\n{ROUTE}", REACH)
    summary = run(tmp_path, text, {"do": "settle"}, spec=str(path))
    kinds = {each.kind for each in summary.violation.witnesses} if summary.violation else set()
    assert (kinds, summary.unjudged) == (set() if is_found else {"no-gateway"}, "")


FLAPPING_SESSION = """
from socket import *
import os, time
server = create_server(("", 179)) if {{ switch }} == 2 else time.sleep(1)
def session():
    peer = server.accept()[0] if server else create_connection(("100.64.1.3", 179))
    for _ in range(4):
        peer.sendall(b"hello\\n"), peer.recv(99)
    return peer
with session():
    time.sleep(2)
time.sleep(8)
with session():
    os.system("ip route add blackhole 10.0.0.0/24")
    time.sleep(1000)
"""


def test_the_start_is_not_judged_while_a_session_that_had_come_up_is_down(tmp_path: Path) -> None:
    script = f"{ROUTE}\n{sys.executable} - <<'END'{FLAPPING_SESSION}END"
    text = TARGET % (script, f"{REACH}\nwarmup = 3")
    text = text.replace("startup = 5\ngrace = 2", "startup = 40\ngrace = 12")
    text = text.replace("[check]", 'ports.bgp = { port = 179, framing = "lines" }\n[check]')
    violation = run(tmp_path, text, shell(1, "true")).violation
    assert violation
    assert (violation.invariant, violation.after_input) == ("blackhole", None)


def test_a_change_that_the_kernel_does_not_announce_is_judged_too(tmp_path: Path) -> None:
    block = shell(2, "ip xfrm policy add dst 10.0.0.0/8 dir fwd action block")
    violation = run(tmp_path, TARGET % (ROUTE, REACH), block).violation
    assert violation
    assert violation.after_input == 0
    assert (violation.witnesses[0].kind, violation.witnesses[0].place) == (
        "not-forwarded",
        "switch 2",
    )


def test_a_router_whose_program_forwards_the_packets_is_neither_passed_nor_blamed(
    tmp_path: Path,
) -> None:
    code = (
        "from socket import *; import time; s = socket(AF_PACKET, SOCK_RAW, htons(0x800)); "
        "s.bind(('eth2', 0x800)); "
        "[(time.sleep(0.1), s.sendto(it, ('eth1', 0))) for it in iter(lambda: s.recv(99), b'')]"
    )
    for check in (REACH, 'invariants = ["isolation"]\nreach = [{ expect = "block" }]'):
        text = TARGET % (f'{sys.executable} -c "{code}"', check)
        summary = run(tmp_path, text, {"do": "settle", "wait": 1})
        assert "after Winnow had taken it for lost" in summary.unjudged


@pytest.mark.skipif(not shutil.which("iptables"), reason="iptables is not installed")
@pytest.mark.parametrize(
    ("rate", "fault", "ending"),
    [
        (1, "true", "clean"),
        (20, "true", "clean"),
        (20, "iptables -I FORWARD -p tcp --dport 82 -j DROP", "violated"),
    ],
)
def test_a_rate_limit_that_the_probes_use_up_is_not_blamed(
    tmp_path: Path, rate: int, fault: str, ending: str
) -> None:
    limit = f"iptables -A FORWARD -m limit --limit {rate}/second --limit-burst 1 -j ACCEPT"
    script = f"set -e; {ROUTE}; {limit}; iptables -A FORWARD -j DROP"
    kinds = ["udp:9", "icmp", "tcp:80", "tcp:81", "tcp:82", "tcp:83"]
    check = f"{REACH}\ntraffic = {json.dumps(kinds[: rate + 1])}"  # a low rate takes long
    summary = run(tmp_path, TARGET % (script, check), shell(2, fault))
    assert summary.outcome.ending == ending, summary.outcome


@pytest.mark.skipif(not shutil.which("iptables"), reason="iptables is not installed")
@pytest.mark.parametrize(
    ("rule", "invariant"), [("true", "isolation"), ("ip rule add dport 23 prohibit", None)]
)
def test_a_rate_limit_that_the_probes_use_up_hides_no_leak(
    tmp_path: Path, rule: str, invariant: str | None
) -> None:
    limit = "iptables -A FORWARD -m limit --limit 20/second --limit-burst 1 -j ACCEPT"
    script = f"set -e; {ROUTE}; {rule}; {limit}; iptables -A FORWARD -j DROP"
    check = """invariants = ["blackhole", "isolation"]
traffic = ["udp:9", "icmp"]
reach = [{ traffic = "tcp:23", expect = "block" }, { expect = "reach" }]"""
    summary = run(tmp_path, TARGET % (script, check), {"do": "settle"})
    assert (summary.violation and summary.violation.invariant, summary.unjudged) == (invariant, "")


ONE_A_MINUTE = "-m limit --limit 1/minute --limit-burst 1"
NO_TELNET = """invariants = ["blackhole", "isolation"]
reach = [{ traffic = "tcp:23", expect = "block" }, { expect = "reach" }]"""


@pytest.mark.skipif(not shutil.which("iptables-legacy"), reason="iptables is not installed")
@pytest.mark.parametrize("program", ["iptables", "iptables-legacy"])
@pytest.mark.parametrize(
    ("rule", "verdict"),
    [
        ("-m limit --limit 50/second --limit-burst 1 -j ACCEPT", "isolation"),
        (f"{ONE_A_MINUTE} -j ACCEPT", "would hide a leak"),
        ("-m hashlimit --hashlimit 1/hour --hashlimit-name it -j ACCEPT", "would hide a leak"),
        (f"{ONE_A_MINUTE} -j LOG", ""),
    ],
)
def test_a_rate_limit_on_forbidden_traffic_alone_hides_no_leak(
    tmp_path: Path, program: str, rule: str, verdict: str
) -> None:
    rules = (f"{program} -A FORWARD -p tcp --dport 23 {it}" for it in (rule, "-j DROP"))
    script = "; ".join(("set -e; export XTABLES_LOCKFILE=$TMPDIR/lock", ROUTE, *rules, "echo set"))
    text = (TARGET % (script, NO_TELNET)).replace("[check]", 'ready.log = "^set"\n[check]')
    summary = run(tmp_path, text, {"do": "settle"})
    found = summary.violation.invariant if summary.violation else summary.unjudged
    assert verdict in found if verdict else summary.outcome.ending == "clean"


@pytest.mark.skipif(not shutil.which("iptables"), reason="iptables is not installed")
def test_a_rate_limit_that_is_too_slow_to_wait_for_is_not_blamed(tmp_path: Path) -> None:
    rules = f"iptables -A FORWARD {ONE_A_MINUTE} -j ACCEPT; iptables -A FORWARD -j DROP; echo set"
    text = TARGET % (f"set -e; {ROUTE}; {rules}", REACH)
    with pytest.raises(ControllerError, match=r"only because router . limits the rate"):
        run(tmp_path, text.replace("[check]", 'ready.log = "^set"\n[check]'), {"do": "settle"})


SHAPER = "tc qdisc add dev eth1 root tbf burst %s rate %s limit 1000"
# Classic BPF that lets every packet pass, and keeps no count.
IDLE_FILTER = (
    "tc qdisc add dev eth2 clsact; tc filter add dev eth2 ingress bpf da bytecode '1,6 0 0 0'"
)


def with_tc(folder: Path, script: str, check: str, *lines: object) -> Summary:
    text = TARGET % (f"set -e; {ROUTE}; {script}; echo set", check)
    return run(folder, text.replace("[check]", 'ready.log = "^set"\n[check]'), *lines)


@pytest.mark.skipif(not shutil.which("tc"), reason="iproute2's tc is not installed")
def test_a_shaper_that_the_probes_use_up_is_not_blamed(tmp_path: Path) -> None:
    with pytest.raises(ControllerError, match=r"only because router . limits the rate"):
        with_tc(tmp_path, SHAPER % (100, "8bit"), REACH, {"do": "settle"})


@pytest.mark.skipif(not shutil.which("tc"), reason="iproute2's tc is not installed")
def test_a_shaper_of_forbidden_traffic_alone_hides_no_leak(tmp_path: Path) -> None:
    script = """tc qdisc add dev eth1 root handle 1: htb
tc class add dev eth1 parent 1: classid 1:1 htb rate 1gbit
tc qdisc add dev eth1 parent 1:1 tbf burst 100 rate 8bit limit 100
tc filter add dev eth1 protocol ip u32 match ip dport 23 0xffff flowid 1:1"""
    assert "would hide a leak" in with_tc(tmp_path, script, NO_TELNET, {"do": "settle"}).unjudged


@pytest.mark.skipif(not shutil.which("tc"), reason="iproute2's tc is not installed")
@pytest.mark.parametrize("script", [SHAPER % ("1m", "1gbit"), IDLE_FILTER])
def test_a_true_fault_counts_beside_what_tc_never_kept_back(tmp_path: Path, script: str) -> None:
    fault = shell(2, "ip rule add to 10.0.0.2 priority 1 blackhole")
    violation = with_tc(tmp_path, script, REACH, fault).violation
    assert violation and violation.after_input == 0


ROUTE6 = (
    'ip -6 route add default via fe80::57:ff:fe{{ "%02x" % links[0].neighbour }}:1'
    " dev {{ links[0].interface }}"
)


@pytest.mark.parametrize(
    ("fault", "traffic", "kind"),
    [
        ("true", "", None),
        ("ip -6 route del default", "6:", "no-entry"),
        ("ip -6 rule add ipproto tcp dport 22 prohibit", "tcp6:22", "not-forwarded"),
        ("echo 0 > /proc/sys/net/ipv6/conf/all/forwarding", "6:", "not-forwarded"),
        ("ip -6 addr flush scope global; ip -6 route flush dev eth2", "6:", "loop"),
    ],
)
def test_ipv6_is_judged_by_its_own_packets(
    tmp_path: Path, fault: str, traffic: str, kind: str | None
) -> None:
    check = f'{REACH}\ntraffic = ["udp:9", "udp6:9", "tcp6:22"]'
    flap = ({"do": f"link-{how}", "a": 1, "b": 2} for how in ("down", "up"))
    lines = *flap, {"do": "settle"}, shell(2, fault)
    summary = run(tmp_path, TARGET % (f"{ROUTE}; {ROUTE6}", check), *lines)
    witness = summary.violation and summary.violation.witnesses[0]
    assert (witness and witness.kind, summary.unjudged) == (kind, "")
    assert not witness or traffic in witness.text or kind == "loop"


def test_a_bridge_that_waits_for_the_kernels_stp_is_not_blamed_in_skipped_time(
    tmp_path: Path,
) -> None:
    bridge = "ip link add br0 up type bridge stp_state 1"
    script = (
        bridge
        + "{% for it in links + edge_ports %}; ip link set {{ it[1] }} master br0{% endfor %};"
    )
    with pytest.raises(ControllerError, match="runs STP or LACP"):
        run(tmp_path, TARGET % (script, REACH), {"do": "settle"})


@pytest.mark.skipif(MPLS_SETTINGS.exists(), reason="this kernel has MPLS")
def test_routers_that_speak_ldp_are_not_blamed_on_a_kernel_without_mpls(tmp_path: Path) -> None:
    code = "from socket import *; socket(type=SOCK_DGRAM).sendto(b'x', ('100.64.1.3', 646))"
    lines = shell(1, f'{sys.executable} -c "{code}"'), shell(2, "ip route del default")
    with pytest.raises(ControllerError, match="cannot switch labels"):
        run(tmp_path, TARGET % (ROUTE, REACH), *lines)


def test_a_loop_through_a_tunnel_is_a_loop(tmp_path: Path) -> None:
    script = f"{TUNNEL}; ip route add default via 192.0.2.{{{{ 3 - switch }}}} table 7; "
    violation = run(
        tmp_path, TARGET % (script + "ip rule add to 10.0.0.0/8 lookup 7", REACH), {"do": "settle"}
    ).violation
    assert violation
    assert violation.invariant == "loop"


@pytest.mark.parametrize(
    ("script", "ending"),
    [(ROUTE, "violated"), (f"{ROUTE}; ip rule add ipproto tcp dport 23 prohibit", "clean")],
)
def test_a_filter_that_must_block_some_traffic_is_judged(
    tmp_path: Path, script: str, ending: str
) -> None:
    check = """invariants = ["blackhole", "isolation"]
reach = [{ traffic = "tcp:23", expect = "block" }, { expect = "reach" }]"""
    assert run(tmp_path, TARGET % (script, check), {"do": "settle"}).outcome.ending == ending


@pytest.mark.parametrize(
    ("text", "line", "spec", "complaint"),
    [
        ("replicas = 3\n" + TARGET % ("", ""), {}, "ring:2", "`replicas` does not go with"),
        (TARGET % ("", 'invariants = ["one-master"]'), {}, "ring:2", "routers have no master"),
        (TARGET % ("{{ nieghbour }}", ""), {}, "ring:2", "'nieghbour' is undefined"),
        (TARGET % ("{% for %}", ""), {}, "ring:2", '"start.sh" under .* cannot be filled in'),
        (TARGET.replace('"start.sh"', '"../x"') % ("", ""), {}, "ring:2", "is no file name"),
        (TARGET % ("", ""), {}, "none", "give a topology with some"),
        (TARGET % ("", ""), {}, "ring:501", "switch 501 cannot be a router"),
        (TARGET % ("", ""), {"do": "host-send", "host": "h1", "to": "h2"}, "ring:2", "cannot have"),
        (TARGET % ("", ""), {"do": "partition", "replica": 0}, "ring:2", "no replica 0"),
        (TARGET % ("", ""), {"do": "partition", "replica": "master"}, "ring:2", "no router is"),
        (TARGET % ("", ""), {"do": "hold", "type": "FLOW_MOD"}, "ring:2", "send no OpenFlow"),
    ],
    ids=lambda value: "" if "\n" in value else str(value),
)
def test_what_does_not_go_with_routers_is_refused_by_its_name(
    tmp_path: Path, text: str, line: dict[str, object], spec: str, complaint: str
) -> None:
    with pytest.raises(BadInputError, match=complaint):
        run(tmp_path, text, line or {"do": "settle"}, spec=spec)


BY_BOTH_LINKS = (
    "ip route add default nexthop via {{ links[0].neighbour_address }}"
    " nexthop via {{ links[1].neighbour_address }}"
)
SKIP_DEAD_LINKS = "echo 1 > /proc/sys/net/ipv4/conf/all/ignore_routes_with_linkdown"


@pytest.mark.parametrize(
    ("script", "ending"),
    [(BY_BOTH_LINKS, "violated"), (f"{BY_BOTH_LINKS}; {SKIP_DEAD_LINKS}", "clean")],
)
def test_a_next_hop_over_a_failed_link_is_used_as_a_stock_kernel_would(
    tmp_path: Path, script: str, ending: str
) -> None:
    network = json.loads(format_topology(load_topology("ring:2,hosts=2")))
    network["links"].append({"a": 1, "a_port": 9, "b": 2, "b_port": 9})
    (path := tmp_path / "network.json").write_text(json.dumps(network))
    fault = {"do": "link-down", "a": 1, "b": 2, "a_port": 9}
    assert run(tmp_path, TARGET % (script, REACH), fault, spec=str(path)).outcome.ending == ending


@pytest.mark.parametrize("port", [1, 9])
def test_a_filter_on_either_of_two_equal_paths_is_found(tmp_path: Path, port: int) -> None:
    network = json.loads(format_topology(load_topology("ring:2,hosts=2")))
    network["links"].append({"a": 1, "a_port": 9, "b": 2, "b_port": 9})
    (path := tmp_path / "network.json").write_text(json.dumps(network))
    block = shell(2, f"ip rule add iif eth{port} to 10.0.0.2 blackhole")
    violation = run(tmp_path, TARGET % (BY_BOTH_LINKS, REACH), block, spec=str(path)).violation
    assert violation
    assert violation.witnesses[0].path[-1] == Hop(2, port)


@pytest.mark.parametrize("port", [1, 9])
def test_hosts_are_excused_from_hitless_by_an_input_on_any_of_their_paths(
    tmp_path: Path, port: int
) -> None:
    network = json.loads(format_topology(load_topology("ring:2,hosts=2")))
    network["links"].append({"a": 1, "a_port": 9, "b": 2, "b_port": 9})
    (path := tmp_path / "network.json").write_text(json.dumps(network))
    link = {"a": 1, "b": 2, "a_port": port}
    flap = {"do": "link-silent", **link}, {"do": "link-up", **link, "wait": 1}
    text = TARGET % (BY_BOTH_LINKS, f"{REACH}\noutage = 0.2")
    assert run(tmp_path, text, *flap, spec=str(path)).outcome.ending == "clean"


def test_a_next_hop_into_the_loopback_is_a_blackhole_beside_a_good_one(tmp_path: Path) -> None:
    script = "ip route add default nexthop via {{ links[0].neighbour_address }} nexthop dev lo"
    assert run(tmp_path, TARGET % (script, REACH), {"do": "settle"}).violation


@pytest.mark.parametrize(
    ("via", "ending"), [("via {{ links[0].neighbour_address }}", "clean"), ("", "violated")]
)
def test_a_route_that_names_only_a_next_hop_object_is_followed(
    tmp_path: Path, via: str, ending: str
) -> None:
    script = f"""echo 0 > /proc/sys/net/ipv4/nexthop_compat_mode
ip nexthop add id 1 {via} dev eth1; ip nexthop add id 2 group 1; ip route add default nhid 2"""
    assert run(tmp_path, TARGET % (script, REACH), {"do": "settle"}).outcome.ending == ending


def test_a_datagram_from_a_declared_port_arrives_from_that_port(tmp_path: Path) -> None:
    code = (
        "from socket import *; import time; s = socket(type=SOCK_DGRAM); s.bind(('', 520)); "
        "time.sleep(1); s.sendto(b'x', ('{{ links[0].neighbour_address }}', 520)); "
        "assert s.recvfrom(1)[1][1] == 520"
    )
    text = TARGET % (f'{sys.executable} -c "{code}" && {ROUTE}', f"{REACH}\nwarmup = 2")
    text = text.replace("[check]", "ports = { rip = { port = 520 } }\n[check]")
    assert run(tmp_path, text, {"do": "settle"}).outcome.ending == "clean"


def test_a_reboot_forgets_addresses_and_devices_and_opens_a_shut_port(tmp_path: Path) -> None:
    boot = "set -e; ip address add 192.0.2.1/32 dev lo; ip link add near type veth peer far"
    summary = run(
        tmp_path,
        TARGET % (boot, ONLY_CRASHES),
        shell(1, "ip link set eth1 down; ip address flush dev eth1"),
        {"do": "switch-down", "switch": 1},
        {"do": "switch-up", "switch": 1},
        {"do": "settle"},
        shell(1, "ip link show eth1 | grep LOWER_UP; ip address show eth1 | grep 100.64.1.2/31"),
    )
    assert (summary.failed_inputs, summary.outcome.ending) == ((), "clean")


@pytest.mark.parametrize(
    "boot",
    [
        "grep 0 /proc/sys/net/ipv4/ip_nonlocal_bind; echo 1 > /proc/sys/net/ipv4/ip_nonlocal_bind",
        "ip rule add priority 7 from 192.0.2.0/24 table 7; ip rule delete priority 32767",
        "ip link show eth1 | grep 'mtu 1500'; ip link set eth1 mtu 9000",
        "ip route add blackhole 192.0.2.0/24 table 1000",
    ],
)
def test_a_router_boots_with_a_new_kernel_and_no_more_rights(tmp_path: Path, boot: str) -> None:
    reboot = [{"do": f"switch-{state}", "switch": 1} for state in ("down", "up")]
    lines = *reboot, {"do": "settle"}, shell(1, "if unshare --net true; then exit 1; fi")
    summary = run(tmp_path, TARGET % (f"set -e; {boot}", ONLY_CRASHES), *lines, *lines)
    assert (summary.failed_inputs, summary.outcome.ending) == ((), "clean")


def test_what_prepare_did_to_a_kernel_is_done_again_after_a_reboot(tmp_path: Path) -> None:
    prepare = 'prepare = ["sh", "-ec", "ip link add br7 type bridge; mkdir {state_dir}/once"]\n'
    text = (TARGET % ("ip link show br7 || exit 1", ONLY_CRASHES)).replace(
        "[check]", f"{prepare}[check]"
    )
    reboot = ({"do": f"switch-{how}", "switch": 1} for how in ("down", "up"))
    summary = run(tmp_path, text, *reboot, {"do": "settle"}, shell(1, "ip link show br7"))
    assert not (summary.violation or summary.unjudged)
    assert [each[:25] for each in summary.warnings] == ["after a reboot, `prepare`"]


def test_nothing_crosses_an_interface_that_its_router_has_shut(tmp_path: Path) -> None:
    network = json.loads(format_topology(load_topology("ring:2,hosts=2")))
    network["links"].append({"a": 1, "a_port": 9, "b": 2, "b_port": 9})
    (path := tmp_path / "network.json").write_text(json.dumps(network))
    shut = shell(1, "ip link set eth9 down")
    for script, ending in (
        (BY_BOTH_LINKS, "violated"),
        (f"{BY_BOTH_LINKS}; {SKIP_DEAD_LINKS}", "clean"),
    ):
        assert (
            run(tmp_path, TARGET % (script, REACH), shut, spec=str(path)).outcome.ending == ending
        )


def test_a_laxer_invariant_among_the_routers_templates_fixes_nothing(tmp_path: Path) -> None:
    invariant = '[[invariant]]\nname = "tidy"\non = "every-replica"\n'
    invariant += 'command = ["sh", "{state_dir}/check.sh", "{state_dir}"]'
    for name, check in (("old", "test ! -e $1/mess"), ("new", "true")):
        text = TARGET % ("", f"{ONLY_CRASHES}\n{invariant}")
        (tmp_path / name).mkdir()
        (tmp_path / name / "target.toml").write_text(
            'name = "shell"\n'
            + text.replace('"start.sh" =', f'"check.sh" = "{check}"\n"start.sh" =')
        )
    (scenario := tmp_path / "s.jsonl").write_text(json.dumps(shell(1, "touch {state_dir}/mess")))
    trace = api.record(tmp_path / "old", "ring:2", scenario)
    assert api.replay(trace, target=tmp_path / "new", times=1).reproduced
