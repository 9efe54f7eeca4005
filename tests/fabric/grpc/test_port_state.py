"""The ports over gNMI."""

from math import inf

import pytest

from tests.fabric.grpc.client import Fields, P4Client, codes, heard
from winnow.fabric.by_protocol import describe_message
from winnow.fabric.device import Effects
from winnow.fabric.grpc.status import Code
from winnow.protocols.grpc_calls import decode
from winnow.protocols.grpc_definitions import gnmi

STATUS = "interfaces/interface=*/state/oper-status"
VALUES, SYNC = (0, "GNMI_SUBSCRIBE_REPLY values"), (0, "GNMI_SUBSCRIBE_REPLY sync")
CALL = 5


def path(text: str) -> Fields:
    parts = (each.partition("=") for each in text.split("/"))
    return {"elem": [{"name": name, "key": {"name": key} if key else {}} for name, _, key in parts]}


def subscribe(client: P4Client, text: str = STATUS, mode: str = "STREAM", **how: object) -> Effects:
    request = {"mode": mode, "subscription": [{"path": path(text), **how}]}
    return client.call("/Subscribe", 0, CALL, subscribe=request)


@pytest.mark.parametrize(
    ("text", "values"),
    [
        (STATUS, ["UP", "DOWN", "UP"]),
        (".../oper-status", ["UP", "DOWN", "UP"]),
        ("openconfig-interfaces:interfaces/interface/*/ifindex", [1, 2, 3]),
        ("interfaces/interface=eth2/state", ["eth2", True, 2, 2, "UP", "DOWN"]),
    ],
)
def test_a_get_returns_every_leaf_beneath_its_path(text: str, values: list[object]) -> None:
    client = P4Client()
    client.switch.set_port(2, False)
    ((_, reply),) = client.call("/Get", path=[path(text)], encoding="PROTO").messages
    (notification,) = gnmi.GetResponse.FromString(decode(reply).body).notification
    assert [each.val.ListFields()[0][1] for each in notification.update] == values


def test_a_get_of_a_missing_port_or_model_is_refused() -> None:
    client = P4Client()
    assert codes(client.call("/Get", path=[path("interfaces/interface=eth9")])) == [Code.NOT_FOUND]
    assert codes(client.call("/Get", path=[path("system")])) == [Code.UNIMPLEMENTED]


def test_a_subscriber_hears_of_each_change_to_its_ports_until_it_cancels() -> None:
    client = P4Client()
    assert heard(subscribe(client, STATUS.replace("*", "eth2"))) == [VALUES, SYNC]
    assert heard(client.switch.set_port(1, False)) == heard(client.switch.set_port(2, True)) == []
    ((_, report),) = client.switch.set_port(2, False).messages
    assert describe_message(report) == "PORT_STATUS port 2 down"
    client.end("GNMI_END", number=CALL)
    assert heard(client.switch.set_port(2, True)) == []


def test_a_wildcard_subscription_covers_a_port_that_is_added_later() -> None:
    subscribe(client := P4Client())
    assert heard(client.switch.set_port(9, True)) == [(0, "PORT_STATUS up")]


def test_a_sampled_subscription_is_told_only_when_a_sample_is_due() -> None:
    client = P4Client()
    request = {"subscription": [{"path": path(STATUS), "mode": "SAMPLE", "sample_interval": 10**9}]}
    assert client.call("/Subscribe", subscribe=request).next_expiry_s == 1.0
    assert heard(client.switch.set_port(2, False)) == []
    ((_, sample),) = client.switch.expire(1.0).messages
    assert describe_message(sample) == "GNMI_SAMPLE port 2 down, port 1 up, port 3 up"
    assert client.switch.disconnect(0).next_expiry_s == inf


def test_a_subscription_for_once_ends_its_call() -> None:
    assert heard(subscribe(P4Client(), mode="ONCE")) == [VALUES, SYNC, (0, "GNMI_END")]


def test_a_polling_subscriber_is_told_only_when_it_polls() -> None:
    subscribe(client := P4Client(), mode="POLL")
    assert heard(client.switch.set_port(2, False)) == []
    assert heard(client.call("/Subscribe", 0, CALL, poll={})) == [VALUES, SYNC]
