"""A containerlab file, from `winnow init` to a verdict, and machines beside routers."""

import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path
from random import Random

import pytest

from tests.cli.test_commands import winnow
from tests.testbed.routers.test_kernels import run, shell
from tests.testbed.routers.test_real_daemons import run as recorded
from winnow.farm.worker.trial import try_in_sandbox
from winnow.fuzz.narrowing import at_a_router
from winnow.fuzz.terrain import Spot
from winnow.onboarding import frr
from winnow.onboarding.lab import LabImport
from winnow.testbed.errors import ControllerError, StartError
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.errors import BadInputError
from winnow.trace.events import Message, Summary
from winnow.trace.output import output_of
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import format_topology, load_topology

pytestmark = pytest.mark.skipif(not shutil.which("ip"), reason="iproute2 is not installed")

# Host a is behind a bridge, which is the way to its gateway.
STATIC = """
name: static
topology:
  defaults: {kind: linux, image: "alpine:${TAG:=3}"}
  groups: {routers: {binds: ["__clabNodeName__.sh:/setup.sh:ro"], exec: [sh /setup.sh]}}
  nodes:
    east: {group: routers, mgmt-ipv4: 172.20.20.77, exec: [ip route del default]}
    west: {group: routers, sysctls: {net.ipv4.ip_default_ttl: 9}, ports: ["22:22"]}
    lan: {kind: bridge}
    a: {exec: [ip addr add 192.168.1.2/24 dev eth1, ip route replace default via 192.168.1.1]}
    b: {labels: {ip: 100.64.2.2/24, gateway: 100.64.2.1}}
  links:
    - endpoints: ["east:swp1", "west:e1-1"]
    - endpoints: ["east:swp2", "lan:p1"]
    - endpoints: ["a:eth1", "lan:p2"]
    - endpoints: ["b:eth1", "west:e1-2"]
"""
SETUPS = {
    "east.sh": "ip a add 10.0.0.0/31 dev swp1; ip a add 192.168.1.1/24 dev swp2\n"
    "ip route add 100.64.2.0/24 via 10.0.0.1",
    "west.sh": "ip a add 10.0.0.1/31 dev e1-1; ip a add 100.64.2.1/24 dev e1-2\n"
    "ip route add 192.168.1.0/24 via 10.0.0.0",
}
REBOOT = [{"do": f"switch-{how}", "switch": 1} for how in ("down", "up")]
SETTLE = {"do": "settle"}


def imported(folder: Path, text: str, files: dict[str, str]) -> LabImport:
    for name, content in {"lab.clab.yml": text, **files}.items():
        (folder / name).write_text(content)
    lab = LabImport(folder / "lab.clab.yml", folder, uses_images=False)
    (folder / "winnow").mkdir(exist_ok=True)
    for name, content in (lab.scripts | {"target.toml": lab.target_text()}).items():
        (folder / name).write_text(content)
    return lab


def run_lab(folder: Path, *lines: object) -> Summary:
    text = (folder / "target.toml").read_text().replace("grace = 420", "grace = 2")
    return run(folder, text, *lines, spec=str(folder / "lab.clab.yml"))


def test_a_labs_nodes_have_their_own_names_files_and_addresses(tmp_path: Path) -> None:
    lab = imported(tmp_path, STATIC, SETUPS)
    assert not lab.to_mend and any("west: `ports`" in each for each in lab.left_out)
    of_west = """[ $(cat /proc/sys/kernel/hostname) = west ]; grep -q e1-1 /setup.sh
    [ $(cat /proc/sys/net/ipv4/ip_default_ttl) = 9 ]; [ ! -e /run/mark ]
    {python} -c 'import socket; assert socket.socket().connect_ex(("east", 1)) == 111'"""
    of_east = "ip a show eth0 | grep -q 172.20.20.77/24; : > /run/mark"
    summary = run_lab(tmp_path, shell(1, of_east), shell(2, of_west), *REBOOT, SETTLE)
    assert (summary.outcome.ending, summary.warnings) == ("clean", ())
    assert not (Path("/setup.sh").exists() or Path("/run/mark").exists())


@pytest.mark.parametrize(("old", "new"), [("1.1/24", "1.9/24"), ("100.64.2.0/24", "1.0.0.0/8")])
def test_a_wrong_gateway_or_route_of_a_lab_is_a_blackhole(
    tmp_path: Path, old: str, new: str
) -> None:
    imported(tmp_path, STATIC, SETUPS | {"east.sh": SETUPS["east.sh"].replace(old, new)})
    violation = run_lab(tmp_path, SETTLE).violation
    assert violation and violation.invariant == "blackhole"


@pytest.mark.parametrize(("gateway", "kind"), [("1", None), ("9", "no-gateway")])
def test_a_lab_whose_hosts_have_ipv6_is_judged_by_that_too(
    tmp_path: Path, gateway: str, kind: str | None
) -> None:
    of_a = f"[ip -6 addr add 2001:a::2/64 dev eth1, ip -6 route add default via 2001:a::{gateway}, "
    text = STATIC.replace("a: {exec: [", f"a: {{exec: {of_a}")
    text = text.replace("labels: {", 'labels: {ipv6: "2001:b::2/64", ')
    more = {
        "east.sh": "ip a add 2001:a::1/64 dev swp2; ip r add 2001:b::/64 via fe80::2 dev swp1",
        "west.sh": "ip a add 2001:b::1/64 dev e1-2; ip r add 2001:a::/64 via fe80::1 dev e1-1",
    }
    more["east.sh"] += "; ip a add fe80::1/64 dev swp1"
    more["west.sh"] += "; ip a add fe80::2/64 dev e1-1"
    imported(tmp_path, text, {name: f"{SETUPS[name]}\n{more[name]}" for name in SETUPS})
    summary = run_lab(tmp_path, *REBOOT, SETTLE)
    witness = summary.violation and summary.violation.witnesses[0]
    assert (bool(witness), summary.unjudged) == (bool(kind), "")
    assert not witness or ("(udp6:9) from a to b" in witness.text and witness.kind == kind)


ELSEWHERE = "ip route add 172.16.0.0/12 via 192.168.1.1"


@pytest.mark.parametrize("routes", [ELSEWHERE, "ip route add default via 192.168.1.9"])
def test_routers_are_not_blamed_for_a_route_that_their_hosts_script_may_set(
    tmp_path: Path, routes: str
) -> None:
    text = STATIC.replace("ip route replace default via 192.168.1.1", f"{routes}, sh /routes.sh")
    imported(tmp_path, text, SETUPS)
    with pytest.raises(ControllerError, match=r"a has other routes .* from `sh /routes.sh`"):
        run_lab(tmp_path, SETTLE)


@pytest.mark.parametrize(
    ("routes", "kind"),
    [
        ("ip route add 100.64.0.0/16 via 192.168.1.1", None),
        ("ip route add 172.16.0.0/12 via 192.168.1.1", "no-host-route"),
        (f"{ELSEWHERE}, route add default gw 192.168.1.1", None),
        (f"{ELSEWHERE}, route add -net 100.64.0.0 netmask 255.255.0.0 gw 192.168.1.1", None),
        (
            f"{ELSEWHERE}, sh -c 'sleep 1; route add -net 10.0.0.0/8 gw 192.168.1.1'",
            "no-host-route",
        ),
        ("ip route add default via 192.168.1.1, sh /routes.sh", None),
        ("ip r a default via 192.168.1.1, ip r a blackhole 100.64.2.0/24", "no-host-route"),
        ("ip r a 100.64.2.0/24 via 192.168.1.1, ip r a unreachable 100.64.0.0/16", None),
        ("ip r a 172.16.0.0/12 via 192.168.1.1, ip r a 100.64.2.0/24 dev eth1", "not-forwarded"),
    ],
)
def test_a_labs_host_sends_only_by_the_routes_that_it_has(
    tmp_path: Path, routes: str, kind: str | None
) -> None:
    imported(tmp_path, STATIC.replace("ip route replace default via 192.168.1.1", routes), SETUPS)
    summary = run_lab(tmp_path, SETTLE)
    assert (summary.violation and summary.violation.witnesses[0].kind, summary.unjudged) == (
        kind,
        "",
    )


def test_a_labs_failure_is_told_with_its_names_and_its_kernels_routes(tmp_path: Path) -> None:
    imported(tmp_path, STATIC, SETUPS)
    (path := tmp_path / "target.toml").write_text(path.read_text().replace("= 420", "= 2"))
    flap = ({"do": f"link-{how}", "a": 1, "b": 2} for how in ("down", "up"))
    lines = *flap, shell(1, "ip route del 100.64.2.0/24")
    trace = recorded(tmp_path, tmp_path, str(tmp_path / "lab.clab.yml"), *lines)
    routes = [it.text for it in output_of(trace) if it.replica == 1 and "100.64.2" in it.text]
    assert routes == ["kernel: 100.64.2.0/24 by swp1", "kernel: 100.64.2.0/24 is gone"]
    told = winnow("show", tmp_path / "run.trace").stdout
    assert "link 1-2 (east to west) goes down" in told
    assert "A packet from a to b finds no route at router 1 (east)." in told


def test_what_a_node_writes_among_its_own_files_casts_no_doubt_on_skipped_time(
    tmp_path: Path,
) -> None:
    imported(tmp_path, STATIC, SETUPS)
    (path := tmp_path / "target.toml").write_text(path.read_text().replace("= 420", "= 2"))
    topology = load_topology(str(tmp_path / "lab.clab.yml"))

    def lines(testbed: Testbed) -> Iterator[Line]:
        yield Line("run", replica=1, command=("sh", "-c", ": > /tmp/of-a-node; : > ~/.history"))
        yield Line("settle", wait_s=5)
        with tempfile.NamedTemporaryFile(dir="/tmp"):  # the machine's /tmp has then changed
            assert testbed.poller.skipped_s and not testbed.why_time_shows()

    options = Options(settles_doubt=True, notes_opened_files=True)
    assert record(load_target(tmp_path), topology, lines, None, options).inputs


def test_a_command_that_fails_at_the_first_boot_is_named(tmp_path: Path) -> None:
    imported(tmp_path, STATIC, SETUPS | {"west.sh": "false"})
    with pytest.raises(StartError, match=r"this command has failed: sh /setup\.sh"):
        run_lab(tmp_path, SETTLE)


def test_a_labs_target_runs_only_on_its_whole_lab_with_all_addresses(tmp_path: Path) -> None:
    imported(tmp_path, STATIC, SETUPS)
    text, path = (tmp_path / "target.toml").read_text(), tmp_path / "lab.clab.yml"
    (as_json := tmp_path / "lab.json").write_text(format_topology(load_topology(str(path))))
    assert load_topology(str(as_json)) == load_topology(str(path))
    with pytest.raises(BadInputError, match="was made from a lab"):
        run(tmp_path, text)
    for old, new, complaint in (("lan", "hub", "in hub and lan"), ("ip: ", "x: ", "the host b ")):
        path.write_text(STATIC.replace(old, new))
        with pytest.raises(BadInputError, match=complaint):
            run(tmp_path, text, spec=str(path))


@pytest.mark.parametrize(
    ("old", "new", "complaint"),
    [
        ("kind: bridge", "kind: ceos", 'lan: the kind "ceos"'),
        ('ports: ["22:22"]', "network-mode: host", "west: `network-mode`"),
        ("net.ipv4.ip_default_ttl", "vm.swappiness", "west: the sysctl vm.swappiness"),
        ("__clabNodeName__.sh", "../x.sh", "x.sh: a bind from outside"),
        (
            "  links:",
            '  links:\n    - endpoints: ["west:e9", "host:tap"]',
            "west:e9: a link that leads to no other node",
        ),
        ("ip route del default", "ip link set br0 type bridge stp_state 1", "east: `stp_state 1`"),
        (STATIC, "nodes: [a, b]\nlinks: [a-b]", "netlab create --provider clab"),
    ],
    ids=lambda value: value[:12],
)
def test_what_a_lab_needs_and_cannot_have_is_refused_by_name(
    tmp_path: Path, old: str, new: str, complaint: str
) -> None:
    with pytest.raises(BadInputError, match=complaint):
        imported(tmp_path, STATIC.replace(old, new), SETUPS)


def test_the_grace_of_a_lab_follows_the_timers_of_frr() -> None:
    def grace_s(configuration: str) -> int:
        return frr.recovery_s(frr.daemons_of(None, configuration), configuration)

    assert grace_s("router bgp 1") > 180 + 120 > grace_s("router ospf") > 40 + 40
    assert grace_s("router bgp 1\nrouter ospf") > 180 + 120 + 40
    assert 9 + 10 < grace_s("frr defaults datacenter\nrouter bgp 1") < 60
    assert grace_s("frr defaults datacenter\nrouter bgp 1\n neighbor x timers 100 300") > 300


OF_FRR = """
topology:
  defaults: {kind: frr}
  nodes:
    r1: {startup-config: r1.conf}
    r2: {kind: linux, binds: ["r2.conf:/etc/frr/frr.conf", "daemons:/etc/frr/daemons"]}
    h1: {kind: linux, exec: [ip address add 192.168.1.2/24 dev eth1]}
    h2: {kind: linux, exec: [ip address add 192.168.2.2/24 dev eth1]}
  links:
    - endpoints: ["r1:eth1", "r2:eth1"]
    - endpoints: ["h1:eth1", "r1:eth2"]
    - endpoints: ["h2:eth1", "r2:eth2"]
"""
CONFIGURATION = """frr defaults datacenter
interface eth2
 ip address 192.168.N.1/24
router bgp 6500N
 neighbor eth1 interface remote-as external
 address-family ipv4 unicast
  network 192.168.N.0/24
"""


@pytest.mark.skipif(not Path("/usr/lib/frr/bgpd").exists(), reason="frr is not installed")
def test_each_daemon_of_a_labs_frr_gets_its_configuration_again_and_works_on_a_worker(
    tmp_path: Path,
) -> None:
    files = {f"r{it}.conf": CONFIGURATION.replace("N", it) for it in "12"}
    imported(tmp_path, OF_FRR, files | {"daemons": 'bgpd=yes\r\nbgpd_options=" --daemon"\r\n'})
    restart = (
        {"do": f"controller-{it}", "replica": 2, "process": "bgpd"} for it in ("crash", "start")
    )
    asking = shell(2, "vtysh -c 'show ip route bgp' | grep -q 192.168.1.0")
    summary = run_lab(tmp_path, *restart, SETTLE, asking)
    assert (summary.outcome.ending, summary.warnings, summary.why_real_time) == ("clean", (), "")
    trial = try_in_sandbox(load_target(tmp_path), load_topology(str(tmp_path / "lab.clab.yml")))
    assert trial.ok, trial.trouble


BESIDE = """
machines.manager = 1

[routers.files]
"agent.py" = '''
import socket, time
while True:
    try:
        with socket.create_connection(("{{ machines.manager[0].management_address }}", 7)) as call:
            call.sendall(b"{{ name }} of {{ routers | length }}\\n")
            call.recv(1)
    except OSError:
        time.sleep(1)
'''
"manager.py" = '''
import socket
listener, calls = socket.create_server(("", 7)), []
while True:
    calls.append(listener.accept())
'''

[[process]]
name = "agent"
command = ["{python}", "{state_dir}/agent.py"]

[[process]]
name = "manager"
on = "manager"
command = ["{python}", "{state_dir}/manager.py"]
ports = { api7 = { port = 7, framing = "lines" } }
ready = { port = "api7" }

[check]
invariants = ["crash"]
grace = 4
"""


def test_routers_call_a_machine_beside_them_again_after_its_restart(tmp_path: Path) -> None:
    (tmp_path / "target.toml").write_text(BESIDE)
    restart = [{"do": f"controller-{it}", "replica": 250} for it in ("crash", "start")]
    called = SETTLE | {"after": {"from": 1, "to": 250}}
    down = {"do": "link-down", "a": 1, "b": 2}
    trace = recorded(tmp_path, tmp_path, "ring:2,hosts=2", down, *restart, called, *REBOOT, called)
    assert trace.summary.outcome.ending == "clean"
    said = [(~it.source, ~it.dest, it.data) for it in trace.records if isinstance(it, Message)]
    assert {*said} == {(1, 250, b"r1 of 2\n"), (2, 250, b"r2 of 2\n")}
    assert said.count((1, 250, b"r1 of 2\n")) == 3


def test_the_fuzzer_aims_at_each_machine_only_what_runs_there(tmp_path: Path) -> None:
    (tmp_path / "target.toml").write_text(BESIDE)
    target, crash, chance = load_target(tmp_path), Line("controller-crash", replica=1), Random(1)
    drawn = [at_a_router(crash, target, Spot(1, 2, None), chance) for _ in range(100)]
    hit = {(each.replica, each.process) for each in drawn if each and each.process}
    assert hit == {(1, "agent"), (250, "manager")}
