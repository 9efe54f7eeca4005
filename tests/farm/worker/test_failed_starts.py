"""A start that fails because another program has taken its port is no fault of the build."""

import socket
from typing import Any

import pytest

from winnow.fuzz.campaign import fuzz
from winnow.testbed.errors import StartError
from winnow.testbed.settling import settle
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology


def test_in_a_shared_network_a_start_is_lost_if_another_program_takes_the_port(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setenv("WINNOW_NETWORK", "shared")
    require_alive, other = settle._require_alive, socket.socket()

    def take_the_port(testbed: Any) -> None:
        port, *_ = testbed.addresses.ports_of(testbed.machines[0].main.id)
        other.bind(("127.0.0.1", port))
        other.listen()
        require_alive(testbed)

    monkeypatch.setattr(settle, "_require_alive", take_the_port)
    with other, pytest.raises(StartError, match="another program has taken") as failure:
        fuzz(Target("test", ("false",)), load_topology("ring:4"), 1, 0, None)
    assert failure.value.outcome.ending == "lost"


def test_a_controllers_own_dying_process_is_no_other_program(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """A process that is ending shows no descriptors, and may still hold its port."""
    monkeypatch.setenv("WINNOW_NETWORK", "shared")
    listens = (
        "import socket, sys, time; own = socket.create_server(('127.0.0.1', int(sys.argv[1])))"
    )
    command = ("{python}", "-c", f"{listens}; time.sleep(1000)", "{openflow_port}")

    def fail_once_it_listens(_testbed: Any) -> None:
        raise StartError("another replica has exited")

    monkeypatch.setattr(settle, "_require_alive", fail_once_it_listens)
    monkeypatch.setattr("winnow.testbed.channels.shared_wiring.sockets_of", lambda _pid: ())
    with pytest.raises(StartError, match="another replica") as failure:
        fuzz(Target("test", command), load_topology("ring:4"), 1, 0, None)
    assert "another program" not in str(failure.value)
