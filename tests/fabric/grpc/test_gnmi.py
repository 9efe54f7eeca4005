"""Set, Get and Subscribe on a device with static routes, and the invariant `intent`."""

import json
from pathlib import Path
from typing import Any

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.fabric.grpc.client import Client, Fields, codes, heard
from tests.fabric.grpc.test_tables import TO_MAC_2
from winnow.fabric.checking.invariants import Checker
from winnow.fabric.grpc.gnmi.intent import Intent
from winnow.fabric.grpc.gnmi.paths import as_proto, parse
from winnow.fabric.grpc.gnmi.switch import GnmiSwitch
from winnow.fabric.grpc.status import Code
from winnow.fabric.network import Network
from winnow.protocols.grpc_calls import GNMI, CallMessage, decode
from winnow.protocols.grpc_definitions import gnmi
from winnow.trace.targets.target import Switches
from winnow.trace.topologies.topology import Host, Link, Topology

PROTOCOL = "/network-instances/network-instance[name=default]/protocols/protocol"
ROUTES = f"{PROTOCOL}[identifier=STATIC][name=static]/static-routes"
ETH1 = "/interfaces/interface[name=eth1]/config"


def device(*, is_persistent: bool = True) -> Client:
    return Client(GnmiSwitch({1: True, 2: True, 3: True}, int, is_persistent))


def at(path: str, value: object) -> Fields:
    return {"path": as_proto(parse(path)), "val": {"json_ietf_val": json.dumps(value).encode()}}


def route(prefix: str, *next_hops: Fields) -> Fields:
    listed = [{"index": str(index), **each} for index, each in enumerate(next_hops)]
    return at(f"{ROUTES}/static[prefix={prefix}]", {"next-hops": {"next-hop": listed}})


def via(port: int, **config: object) -> Fields:
    return {"config": config, "interface-ref": {"config": {"interface": f"eth{port}"}}}


def get(client: Client, path: str, **how: Any) -> Any:
    effects = client.call("/Get", path=[as_proto(parse(path))], **how)
    if codes(effects) != [Code.OK]:
        return codes(effects)[0]
    (update,) = (
        gnmi.GetResponse.FromString(decode(effects.messages[0][1]).body).notification[0].update
    )
    return json.loads(update.val.json_val or update.val.json_ietf_val)


def ports_taken(client: Client) -> list[int]:
    return [port for port, _ in client.switch.probe(1, TO_MAC_2).exits]


def test_a_replace_drops_what_it_leaves_out_and_an_update_does_not() -> None:
    client = device()
    client.call("/Set", update=[at(ETH1, {"mtu": 9000}), at(f"{ETH1}/description", "up")])
    assert get(client, ETH1) == {"name": "eth1", "enabled": True, "mtu": 9000, "description": "up"}
    client.call("/Set", replace=[at(ETH1, {"openconfig-interfaces:mtu": 1500})])
    assert get(client, ETH1) == {"name": "eth1", "enabled": True, "mtu": 1500}
    assert get(client, ETH1, encoding="JSON_IETF")["openconfig-interfaces:mtu"] == 1500


def test_a_set_deletes_first_and_updates_last() -> None:
    client, mtu = device(), f"{ETH1}/mtu"
    effects = client.call(
        "/Set", update=[at(mtu, 3)], replace=[at(mtu, 2)], delete=[at(mtu, 0)["path"]]
    )
    results = gnmi.SetResponse.FromString(decode(effects.messages[0][1]).body).response
    assert ([each.op for each in results], get(client, mtu)) == ([1, 2, 3], 3)


@pytest.mark.parametrize(
    ("change", "code", "is_unsupported"),
    [
        (at(f"{ETH1}/mtu", "big"), Code.INVALID_ARGUMENT, False),
        (at(f"{ETH1}/name", "eth2"), Code.INVALID_ARGUMENT, False),
        (at("/interfaces/interface[name=eth1]/state/mtu", 5), Code.INVALID_ARGUMENT, False),
        (at("/interfaces/interface/config/mtu", 5), Code.INVALID_ARGUMENT, False),
        (route("10.0.0.1/8", via(2)), Code.INVALID_ARGUMENT, False),
        (at("/system/config/hostname", "a"), Code.NOT_FOUND, True),
        (at(f"{PROTOCOL}[identifier=BGP][name=b]", {}), Code.UNIMPLEMENTED, True),
    ],
)
def test_a_set_with_one_wrong_change_makes_none(
    change: Fields, code: Code, is_unsupported: bool
) -> None:
    client = device()
    effects = client.call("/Set", replace=[route("10.0.0.0/8", via(2))], update=[change])
    assert (codes(effects), effects.changed, effects.is_unfaithful) == (
        [code],
        False,
        is_unsupported,
    )
    assert code.name in effects.warning and get(client, ROUTES) is Code.NOT_FOUND


def test_what_a_get_returns_can_be_set_again_and_changes_nothing() -> None:
    client = device()
    client.call("/Set", update=[route("10.0.0.0/8", via(2), via(3, metric=5))])
    everything = get(client, "/", type="CONFIG", encoding="JSON_IETF")
    effects = client.call("/Set", replace=[at("/", everything)])
    assert (codes(effects), effects.changed, ports_taken(client)) == ([Code.OK], False, [2])
    assert "config" not in json.dumps(get(client, "/", type="STATE"))


def test_a_next_hop_is_withdrawn_while_its_interface_is_down() -> None:
    client = device()
    discard = route("0.0.0.0/0", {"config": {"next-hop": "openconfig-local-routing:DROP"}})
    client.call("/Set", update=[route("10.0.0.0/24", via(2), via(3, preference=9)), discard])
    assert ports_taken(client) == [2]
    assert client.switch.set_port(2, False).edited_otherwise and ports_taken(client) == [3]
    client.switch.set_port(3, False)
    assert client.switch.probe(1, TO_MAC_2).dropped == "drop-entry"


def test_a_next_hop_that_is_only_an_address_is_stored_and_leaves_no_verdict() -> None:
    effects = device().call(
        "/Set", update=[route("10.0.0.0/8", {"config": {"next-hop": "1.1.1.1"}})]
    )
    assert (codes(effects), effects.is_unfaithful) == ([Code.OK], True)


@pytest.mark.parametrize("is_persistent", [True, False])
def test_a_reboot_keeps_the_configuration_only_if_it_is_persistent(is_persistent: bool) -> None:
    client = device(is_persistent=is_persistent)
    client.call("/Set", update=[route("10.0.0.0/8", via(2))])
    client.switch.reboot({1: True, 2: True}, 0.0)
    assert ports_taken(client) == [2] * is_persistent


def test_a_subscriber_hears_of_new_routes_and_deleted_ones() -> None:
    client, routes = device(), as_proto(parse(ROUTES))
    client.call("/Subscribe", 1, subscribe={"subscription": [{"path": routes}]})
    effects = client.call("/Set", update=[route("10.0.0.0/8", via(2))])
    assert heard(effects) == [(1, "GNMI_UPDATE"), (0, "GNMI_SET_REPLY")]
    news = gnmi.SubscribeResponse.FromString(decode(effects.messages[0][1]).body).update
    _, data = client.call("/Set", delete=[routes]).messages[0]
    gone = gnmi.SubscribeResponse.FromString(decode(data).body).update.delete
    assert list(gone) == [each.path for each in news.update]


def two_devices() -> Network:
    topology = Topology((1, 2), (Link(1, 1, 2, 1),), ())
    network = Network(topology, 1, Switches(), lambda _, ports, __: GnmiSwitch(ports, int, True))
    network.connect(1, 0)
    return network


def set_at_device_1(network: Network, path: str, value: object) -> None:
    body = gnmi.SetRequest(update=[at(path, value)]).SerializeToString()
    network.receive(1, 0, CallMessage("GNMI_SET_REQUEST", 1, body).encode(), 0.0)


@pytest.mark.parametrize("good", [1, 2])
@pytest.mark.parametrize("bad", ["wrong-host", "drop-entry"])
def test_a_bad_next_hop_among_equal_ones_is_a_blackhole(good: int, bad: str) -> None:
    hosts = (
        Host("h1", "02:00:00:00:00:01", "10.0.0.1", 1, 3, "red"),
        Host("h2", "02:00:00:00:00:02", "10.0.0.2", 1, good, "red"),
        Host("h3", "02:00:00:00:00:03", "10.0.0.3", 1, 3 - good, "blue"),
    )
    topology = Topology((1,), (), hosts)
    network = Network(topology, 1, Switches(), lambda _, ports, __: GnmiSwitch(ports, int, True))
    network.connect(1, 0)

    def faults(*next_hops: Fields) -> list[str]:
        routes = [route("10.0.0.1/32", via(3)), route("10.0.0.2/32", *next_hops)]
        body = gnmi.SetRequest(replace=routes).SerializeToString()
        network.receive(1, 0, CallMessage("GNMI_SET_REQUEST", 1, body).encode(), 0.0)
        violation = Checker(network, ["blackhole"], {}).check()
        return [each.kind for each in violation.witnesses] if violation else []

    assert faults(via(good)) == []
    other = via(3 - good) if bad == "wrong-host" else {"config": {"next-hop": "DROP"}}
    assert faults(via(good), other) == [bad]


def test_to_disable_an_interface_takes_the_carrier_from_its_far_end() -> None:
    network = two_devices()

    def far_state() -> object:
        far = network.switches[2]
        assert isinstance(far, GnmiSwitch)
        return get(Client(far), "/interfaces/interface[name=eth1]/state/oper-status")

    set_at_device_1(network, f"{ETH1}/enabled", False)
    assert far_state() == "DOWN"
    for switch, is_up in ((2, False), (1, False), (1, True), (2, True)):
        network.set_switch(switch, is_up, 0.0)
    assert far_state() == "DOWN"
    network.connect(1, 0)
    set_at_device_1(network, f"{ETH1}/enabled", True)
    assert far_state() == "UP"


def test_the_intent_holds_once_nothing_beneath_its_paths_is_missing_or_extra(
    tmp_path: Path,
) -> None:
    (file := tmp_path / "intent.json").write_text(json.dumps({1: {ETH1: {"mtu": 9000}}}))
    intent = Intent(file, network := two_devices())
    assert intent.complaint(None) == f"Switch 1 has nothing at {ETH1}/mtu, and 9000 is intended."
    set_at_device_1(network, f"{ETH1}/mtu", 9000)
    assert intent.complaint(None) is None
    set_at_device_1(network, f"{ETH1}/description", "x")
    assert "and nothing is intended" in str(intent.complaint(None))
    network.set_switch(1, False, 0.0)
    assert (intent.complaint(None), intent.why_unknown) == (None, "")


def test_a_new_intent_is_seen_though_the_files_size_and_time_are_the_same(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (file := tmp_path / "intent.json").write_text(json.dumps({1: {ETH1: {"mtu": 9000}}}))
    found = file.stat()
    with monkeypatch.context() as patch:
        patch.setattr(Path, "stat", lambda *_, **__: found)
        patch.setattr("time.time_ns", lambda: found.st_ctime_ns)
        intent = Intent(file, two_devices())
        intent.look()
        file.write_text(json.dumps({1: {ETH1: {"mtu": 1500}}}))
        complaint = intent.complaint(None)
    assert "1500 is intended" in str(complaint)


@pytest.mark.parametrize("text", [None, "{", "[]", "{}", '{"x": {}}', '{"1": {"/system": {}}}'])
def test_an_intent_that_cannot_be_used_is_unknown_until_it_is_replaced(
    text: str | None, tmp_path: Path
) -> None:
    intent = Intent(file := tmp_path / "intent.json", network := two_devices())
    if text:
        file.write_text(text)
    assert intent.complaint(None) and intent.why_unknown
    revision = network.revision
    file.write_text(json.dumps({1: {ETH1: {}}}))
    intent.look()
    assert network.revision > revision and not (intent.complaint(None) or intent.why_unknown)


@settings(max_examples=400, deadline=None, derandomize=True)
@given(st.sampled_from(sorted(GNMI.classes)), st.integers(0, 260), st.binary(max_size=3))
def test_damaged_bytes_get_an_answer(name: str, place: int, damage: bytes) -> None:
    client = device()
    client.call("/Set", replace=[route("10.0.0.0/8", via(2, metric=1))])
    body = decode(client.latest).body
    body = body[:place] + damage + body[place + len(damage) :]
    assert client.switch.receive(0, CallMessage(name, 99, body).encode(), 0.0).messages
    for number, method in enumerate(client.switch.methods.values(), 100):
        event = client.switch.as_event(method, number, body)
        assert client.switch.receive(0, event.encode(), 0.0).messages
