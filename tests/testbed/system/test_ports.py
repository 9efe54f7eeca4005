import pytest

from winnow.testbed.system import ports


@pytest.mark.parametrize(
    ("machines", "allowed"),
    [
        (range(16384, 32768), {*range(61000, 65536)}),
        (range(1024, 65536), {*range(20000, 32768), *range(61000, 65536)}),
    ],
    ids=["moved", "widened"],
)
def test_no_outgoing_call_in_a_private_network_can_take_a_port_on_a_tuned_machine(
    monkeypatch: pytest.MonkeyPatch, machines: range, allowed: set[int]
) -> None:
    monkeypatch.setattr(ports, "ephemeral_ports", lambda: machines)
    with ports.Ports() as run:
        assert {run.reserve() for _ in range(100)} <= allowed
