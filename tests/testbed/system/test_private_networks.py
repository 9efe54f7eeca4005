"""Each process has a network of its own, and each machine an address."""

import os
import socket
import subprocess
import sys
import textwrap
import time
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, SETTLE, all_of, run, toy
from winnow.testbed.deployment import Deployment
from winnow.testbed.errors import ControllerError
from winnow.trace.errors import BadInputError
from winnow.trace.events import Message, StateChange, Trace
from winnow.trace.targets.declarations import DeclaredInvariant
from winnow.trace.targets.processes import ChannelSpec, OpenFlowSpec, ProcessSpec, Readiness
from winnow.trace.targets.target import StatePattern, Target
from winnow.trace.targets.target_file import load_target

WAIT = SETTLE | {"wait": 1}
PRELUDE = """
import os, socket, sys, time

def saw(*words):
    print("saw", *words, flush=True)

def wait_for(name):
    while not os.path.exists(name):
        time.sleep(0.01)
"""


def python(code: str) -> tuple[str, ...]:
    return ("{python}", "-S", "-c", PRELUDE + textwrap.dedent(code))


def process(name: str, code: str, **fields: Any) -> ProcessSpec:
    command = python(f"{textwrap.dedent(code)}\ntime.sleep(1e6)")
    return ProcessSpec(name, command, ready=Readiness(log="up"), **fields)


def having(*processes: ProcessSpec, replicas: int = 2) -> Target:
    states = (StatePattern("saw", "^saw (?P<what>.*)"),)
    return replace(toy(replicas), processes=processes, states=states)


def touch(name: str) -> dict[str, object]:
    return {"do": "run", "replica": 0, "command": ["touch", name]}


def said(trace: Trace) -> list[str]:
    summary = trace.summary
    assert not (summary.violation or summary.unjudged or summary.warnings or summary.failed_inputs)
    return sorted(each.groups[0][1] for each in all_of(trace, StateChange))


# It tells each caller of port 179, over TCP or UDP, which addresses the call came with.
SERVER = """
    import select
    tcp, udp = socket.create_server(("", 179)), socket.socket(type=socket.SOCK_DGRAM)
    udp.bind(("", 179))
    print("up", flush=True)
    while True:
        if udp in select.select([tcp, udp], [], [])[0]:
            sender = udp.recvfrom(9)[1]
            udp.sendto(repr(sender).encode(), sender)
        else:
            with tcp.accept()[0] as call:
                call.sendall(repr((call.getpeername(), call.getsockname())).encode() + b"\\n")
"""
FIXED = {"service": ChannelSpec("lines", port=179)}
CLIENT = """
    print("up", flush=True)
    wait_for("go")
    for host in ("replica0", "replica1", "localhost"):
        for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
            with socket.socket(type=kind) as call:
                call.settimeout(0.1)
                call.connect((host, 179))
                ends = call.getsockname(), call.getpeername()
                if kind == socket.SOCK_DGRAM:
                    ends = ends[call.send(b"")]
                try:
                    answer = call.recv(99).decode().strip()
                except TimeoutError:
                    continue
                if answer:
                    saw(socket.gethostname(), sys.argv[1:], host, kind.name, answer == repr(ends))
"""


def client(name: str) -> ProcessSpec:
    spec = process(name, CLIENT)
    return replace(spec, command=(*spec.command, name))


def calls(*ways: tuple[int, str, str]) -> list[str]:
    kinds = ("SOCK_STREAM", "SOCK_DGRAM")
    return sorted(f"replica{n} {[who]} {to} {kind} True" for n, who, to in ways for kind in kinds)


def test_a_fixed_port_is_reached_by_host_name_with_the_addresses_that_the_caller_used(
    tmp_path: Path,
) -> None:
    target = having(process("server", SERVER, ports=FIXED), client("one"))
    trace = run(tmp_path, target, touch("go"), WAIT)
    hosts = ("replica0", "replica1", "localhost")
    assert said(trace) == calls(*((number, "one", host) for number in (0, 1) for host in hosts))


def test_a_partition_of_one_process_spares_its_neighbour_at_the_same_address(
    tmp_path: Path,
) -> None:
    target = having(process("server", SERVER, ports=FIXED), client("one"), client("other"))
    cuts = [{"do": "partition", "replica": number, "process": "one"} for number in (0, 1)]
    heals = [{"do": "heal", "replica": number} for number in (0, 1)]
    trace = run(tmp_path, target, *cuts, touch("go"), WAIT, *heals)
    hosts = ("replica0", "replica1", "localhost")
    assert said(trace) == calls(*((number, "other", host) for number in (0, 1) for host in hosts))


def test_a_closed_fixed_port_of_another_machine_refuses_calls_until_it_opens(
    tmp_path: Path,
) -> None:
    code = """
        print("up", flush=True)
        wait_for("refused" if {replica} else "go")
        if {replica}:
            listener = socket.create_server(("{machine_ip}", 179))
            open("open", "w")
            listener.accept()[0].sendall(b"hello\\n")
        else:
            saw(os.strerror(socket.socket().connect_ex(("replica1", 179))))
            open("refused", "w")
            wait_for("open")
            saw(socket.create_connection(("replica1", 179), 0.5).recv(9))
    """
    trace = run(tmp_path, having(process("talk", code, ports=FIXED)), touch("go"), WAIT)
    assert said(trace) == ["Connection refused", "b'hello\\n'"]


def test_time_is_skipped_while_a_call_waits_at_another_machines_fixed_port(tmp_path: Path) -> None:
    loads_s = 100
    code = f"""
        if {{replica}}:
            time.sleep({loads_s})
            socket.create_server(("", 179)).accept()[0].sendall(b"hello\\n")
        else:
            saw(socket.create_connection(("replica1", 179)).recv(9))
        print("up", flush=True)
    """
    target = having(process("talk", code, ports=FIXED))
    target = replace(target, check=replace(target.check, startup_s=2 * loads_s))
    began_s = time.monotonic()
    assert said(run(tmp_path, target, SETTLE)) == ["b'hello\\n'"]
    assert time.monotonic() - began_s < loads_s


def test_every_replica_may_speak_openflow_on_the_same_fixed_port(tmp_path: Path) -> None:
    target = replace(toy(3), openflow=OpenFlowSpec(port=6653))
    command = tuple(word.replace("{openflow_port}", "6653") for word in target.command)
    trace = run(tmp_path, replace(target, command=command), LINK_DOWN)
    assert {~it.source for it in all_of(trace, Message) if it.dest >= 0} == {0, 1, 2}


@pytest.mark.parametrize("ports", [FIXED, {}], ids=["declared", "undeclared"])
def test_a_command_reaches_the_ports_of_every_machine_through_a_partition_and_is_not_recorded(
    tmp_path: Path, ports: dict[str, ChannelSpec]
) -> None:
    asks = """
        for host in ("127.0.0.1", "{machine_ip}", "replica1"):
            assert socket.create_connection((host, 179)).recv(9)
    """
    target = having(process("server", SERVER, ports=ports, env={"NAME": "{machine_name}"}))
    cut, heal = ({"do": verb, "replica": 0} for verb in ("partition", "heal"))
    trace = run(tmp_path, target, cut, {"do": "run", "replica": 0, "command": python(asks)}, heal)
    assert said(trace) == []
    assert not any(it.route and it.route.receiver == "server" for it in all_of(trace, Message))


NAMES_ITSELF = """
    listener = socket.create_server(("127.0.0.1", PORT))
    print("up", flush=True)
    while True:
        listener.accept()[0].sendall(b"{replica}")
"""


def test_an_undeclared_port_leads_to_the_process_on_the_callers_own_machine(tmp_path: Path) -> None:
    asks = """
        saw({replica}, socket.create_connection(("127.0.0.1", 50051)).recv(9))
        print("up", flush=True)
    """
    server = process("server", NAMES_ITSELF.replace("PORT", "50051"))
    restart = [{"do": f"controller-{verb}", "replica": 1} for verb in ("crash", "start")]
    trace = run(tmp_path, having(server, process("client", asks, needs=("server",))), *restart)
    assert said(trace) == ["0 b'0'", "1 b'1'", "1 b'1'"]


def test_the_api_port_of_another_replica_is_still_in_reach(tmp_path: Path) -> None:
    asks = """
        print("up", flush=True)
        wait_for("go")
        saw([socket.create_connection(("127.0.0.1", port)).recv(9) for port in ({apis})])
    """
    target = having(
        process("server", NAMES_ITSELF.replace("PORT", "{api_port}")), process("ask", asks)
    )
    trace = run(tmp_path, replace(target, lists={"apis": "{api_port}"}), touch("go"), WAIT)
    assert said(trace) == ["[b'0', b'1']"] * 2


@pytest.mark.parametrize("network", ["private", "shared"])
def test_a_controller_is_not_blamed_for_missing_a_service_outside_the_run(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, network: str
) -> None:
    monkeypatch.setenv("WINNOW_NETWORK", network)
    with socket.create_server(("127.0.0.1", 0)) as service:
        asks = f"""
            print("up", flush=True)
            wait_for("go")
            if socket.socket().connect_ex({service.getsockname()}):
                open("missed", "w")
        """
        target = having(process("client", asks), replicas=1)
        served = DeclaredInvariant("served", command=("test", "!", "-e", "missed"))
        target = replace(target, check=replace(target.check, declared=(served,)))
        if network == "shared":
            assert said(run(tmp_path, target, touch("go"), WAIT)) == []
        else:
            with pytest.raises(ControllerError, match="WINNOW_NETWORK=shared") as raised:
                run(tmp_path, target, touch("go"), WAIT)
            assert raised.value.outcome.ending == "unknown"


@pytest.mark.parametrize(
    "own", ['"127.0.0.1", 0', '"127.0.0.1", 7000 + {replica}', '"127.0.1{replica}.1", 7000']
)
def test_a_controller_is_not_blamed_for_missing_datagrams_on_an_undeclared_port(
    tmp_path: Path, own: str
) -> None:
    greets = """
        own = socket.socket(type=socket.SOCK_DGRAM)
        own.bind((OWN))
        open("at{replica}", "w").write(repr(own.getsockname()))
        print("up", flush=True)
        wait_for("go")
        own.sendto(b"hello", eval(open("at%d" % (1 - {replica})).read()))
        own.settimeout(0.5)
        own.recv(9)
    """.replace("OWN", own)
    with pytest.raises(ControllerError, match="list that port") as raised:
        run(tmp_path, having(process("greets", greets)), touch("go"), WAIT)
    assert raised.value.outcome.ending == "unknown"


@pytest.mark.parametrize("does_listen", [False, True])
def test_another_program_cannot_take_a_port_of_the_run(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, does_listen: bool
) -> None:
    require_free_ports = Deployment._require_free_ports

    def take_the_port(deployment: Deployment, member: Any) -> None:
        require_free_ports(deployment, member)
        other.bind(("127.0.0.1", deployment.addresses.openflow_ports[0]))
        if does_listen:
            other.listen()

    monkeypatch.setattr(Deployment, "_require_free_ports", take_the_port)
    with socket.socket() as other:
        summary = run(tmp_path, toy(), LINK_DOWN).summary
        assert other.getsockname()[1] and summary.outcome.ending == "clean"


def test_a_command_cannot_make_a_namespace_change_its_own_or_reach_the_keepers(
    tmp_path: Path,
) -> None:
    tries = """
        import ctypes
        libc = ctypes.CDLL(None)
        for users_mounts_or_network in (0x10000000, 0x20000, 0x40000000):
            assert libc.unshare(users_mounts_or_network) == -1
        assert libc.umount2(b"/etc/hosts", 2) == -1
        assert libc.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP) == -1
        assert libc.open(b"/proc/sys/user/max_user_namespaces", os.O_WRONLY) == -1
        for child in open("/proc/WINNOW/task/WINNOW/children").read().split():
            assert libc.open(b"/proc/%d/ns/net" % int(child), os.O_RDONLY) == -1
    """.replace("WINNOW", str(os.getpid()))
    target = having(process("tries", textwrap.dedent(tries) + "saw('up')"), replicas=1)
    trace = run(tmp_path, target, {"do": "run", "replica": 0, "command": python(tries)})
    assert said(trace) == ["up"]


def test_a_run_leaves_no_descriptor_open(tmp_path: Path) -> None:
    target = having(process("server", SERVER, ports=FIXED), client("one"))
    before = {each.name for each in Path("/proc/self/fd").iterdir()}
    run(tmp_path, target, touch("go"), WAIT)
    assert len(list(Path("/proc/self/fd").iterdir())) <= len(before)


def winnow_without_namespaces(
    *words: object, kind: str = "user"
) -> subprocess.CompletedProcess[str]:
    denying = f'echo 0 > /proc/sys/user/max_{kind}_namespaces && exec "$@"'
    wrapper = ["unshare", "--user", "--map-root-user", "sh", "-c", denying, "sh"]
    command = [*wrapper, sys.executable, "-m", "winnow", *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("kind", ["user", "net"])
def test_where_namespaces_are_denied_the_sample_runs(tmp_path: Path, kind: str) -> None:
    kestrel, scenario = Path(__file__).parents[3] / "targets/kestrel", tmp_path / "cut.jsonl"
    scenario.write_text('{"do": "partition", "replica": "backup"}')
    words = ("--topology", "ring:4", "--scenario", scenario, "-o", tmp_path / "trace")
    done = winnow_without_namespaces("record", kestrel, *words, kind=kind)
    assert done.returncode == 0, done.stderr


def test_where_namespaces_are_denied_a_fixed_port_is_refused_with_the_remedy(
    tmp_path: Path,
) -> None:
    (tmp_path / "target.toml").write_text('command = ["true"]\nopenflow.port = 6653')
    done = winnow_without_namespaces("fuzz", tmp_path, "-t", "ring:4", "-o", tmp_path / "trace")
    words = " ".join(done.stderr.split())
    assert done.returncode == 2 and "denies user namespaces" in words and "sysctl" in words


def test_two_ports_of_one_machine_cannot_have_the_same_number(tmp_path: Path) -> None:
    (tmp_path / "target.toml").write_text('command = ["true"]\nopenflow.port = 7\npeers.port = 7')
    with pytest.raises(BadInputError, match='port 7 is that of "openflow"'):
        load_target(tmp_path)
