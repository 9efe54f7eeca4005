"""Open bugs of the P4Runtime and gNMI switches. Each test is expected to fail."""

import pytest

from tests.fabric.grpc.client import (
    ACTION_IDS,
    L2,
    Fields,
    P4Client,
    action,
    codes,
    l2,
    preamble,
    update,
)
from tests.fabric.grpc.test_gnmi import ETH1, at, device, route, two_devices, via
from tests.fabric.grpc.test_mapping import change
from tests.fabric.grpc.test_tables import ports_taken
from tests.open_bugs import open_bug
from winnow.fabric.grpc.gnmi.paths import as_proto, parse
from winnow.fabric.grpc.status import Code
from winnow.protocols.grpc_calls import CallMessage, decode
from winnow.protocols.grpc_definitions import gnmi

PROFILE = 301


def with_a_profile() -> P4Client:
    """Its table l2 takes groups of up to 4, and lacks the action `multicast`."""
    client = P4Client()
    client.p4info.action_profiles.add(
        preamble=preamble(PROFILE, "ecmp"), table_ids=[L2], with_selector=True, max_group_size=4
    )
    table = client.p4info.tables[2]
    table.implementation_id = PROFILE
    del table.action_refs[[it.id for it in table.action_refs].index(ACTION_IDS["multicast"])]
    return client.ready()


@open_bug("the members of a group are not checked")
@pytest.mark.parametrize(
    ("does", "weights"),
    [("forward", [0]), ("forward", [5]), ("forward", [1, 1]), ("multicast", [1])],
    ids=["no weight", "too heavy", "listed twice", "another table's action"],
)
def test_a_group_that_the_specification_forbids_is_refused(does: str, weights: list[int]) -> None:
    client = with_a_profile()
    member = {"action_profile_id": PROFILE, "member_id": 1, **action(does, 2)}
    members = [{"member_id": 1, "weight": each} for each in weights]
    group = {"action_profile_id": PROFILE, "group_id": 7, "max_size": 4, "members": members}
    answers = [
        codes(change(client, "INSERT", "action_profile_member", **member)),
        codes(change(client, "INSERT", "action_profile_group", **group)),
    ]
    assert answers != [[Code.OK]] * 2


@open_bug("only a default entry may be modified without an action")
def test_an_entry_that_is_modified_without_an_action_keeps_its_own() -> None:
    client = P4Client().ready()
    client.insert(l2(2, "forward", 3))
    effects = client.write(update("MODIFY", l2(2)))
    assert (codes(effects), ports_taken(client)) == ([Code.OK], [3])


@open_bug("values are not checked by OpenConfig's types")
@pytest.mark.parametrize(
    "wrong",
    [
        route("10.0.0.1", via(2)),
        route("10.0.0.1/255.255.255.255", via(2)),
        route("10.0.0.1/32", via(2, **{"next-hop": "10.0.0.300"})),
        at(f"{ETH1}/mtu", 900_000),
    ],
    ids=["no length", "a netmask", "no address", "an mtu beyond 16 bits"],
)
def test_a_value_that_openconfig_forbids_is_refused(wrong: Fields) -> None:
    assert codes(device().call("/Set", update=[wrong])) == [Code.INVALID_ARGUMENT]


@open_bug("one clean settle excuses a refused call for good, though it is refused again")
def test_a_manager_whose_subscription_is_refused_again_and_again_cannot_be_blamed() -> None:
    network, state = two_devices(), "/interfaces/interface[name=eth1]/state"
    paths = (f"{state}/oper-status", f"{state}/counters/in-errors")
    wanted = {"subscription": [{"path": as_proto(parse(each))} for each in paths]}
    body = gnmi.SubscribeRequest(subscribe=wanted).SerializeToString()
    network.receive(1, 0, CallMessage("GNMI_SUBSCRIBE_REQUEST", 1, body).encode(), 0.0)
    network.note_survival()
    network.receive(1, 0, CallMessage("GNMI_SUBSCRIBE_REQUEST", 2, body).encode(), 1.0)
    is_served = all(decode(data).type != "ERROR" for *_, data in network.outbox)
    assert is_served or network.why_unserved
