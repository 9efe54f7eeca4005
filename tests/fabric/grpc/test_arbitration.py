"""Who is primary, by the rules in the P4Runtime specification's chapter on client arbitration."""

from tests.fabric.grpc.client import STREAM, P4Client, codes, heard, l2, update
from winnow.fabric.grpc.status import Code
from winnow.protocols.grpc_calls import decode
from winnow.protocols.grpc_definitions import p4
from winnow.protocols.southbound import claims_mastership

MASTER, BACKUP, VACANT = (f"ARBITRATION_REPLY {each}" for each in ("master", "backup", "vacant"))
WRITE = update("INSERT", l2(1, "drop"))


def test_a_higher_id_takes_over_and_every_client_is_told() -> None:
    client = P4Client().ready()
    effects = client.arbitrate(1, 2**64)
    assert (heard(effects), effects.master) == ([(0, BACKUP), (1, MASTER)], 1)
    told = p4.StreamMessageResponse.FromString(decode(effects.messages[0][1]).body).arbitration
    assert (told.election_id.high, told.status.code) == (1, Code.ALREADY_EXISTS)
    assert claims_mastership(client.latest)
    assert codes(client.write(WRITE)) == [Code.PERMISSION_DENIED]


def test_a_lower_id_makes_a_backup_and_nobody_else_is_told() -> None:
    client = P4Client()
    client.arbitrate(0, 5)
    assert heard(client.arbitrate(1, 4)) == [(1, BACKUP)]
    assert not claims_mastership(client.latest)


def test_clients_without_an_id_never_become_primary() -> None:
    client = P4Client()
    for replica in (0, 1):
        effects = client.arbitrate(replica, None)
        assert (heard(effects), effects.master) == ([(replica, VACANT)], None)


def test_no_backup_is_promoted_when_the_primary_leaves_until_it_asks() -> None:
    client = P4Client()
    client.arbitrate(0, 5)
    client.arbitrate(1, 4)
    effects = client.switch.disconnect(0)
    assert (heard(effects), effects.master) == ([(1, VACANT)], None)
    assert client.arbitrate(1, 4).master is None
    assert client.arbitrate(1, 5).master == 1


def test_a_primary_steps_down_by_lowering_its_id_or_ending_its_stream() -> None:
    client = P4Client()
    client.arbitrate(0, 5)
    assert heard(client.arbitrate(0, 3)) == [(0, VACANT)]
    assert client.arbitrate(0, 5).master == 0
    effects = client.end("STREAM_END")
    assert (heard(effects), effects.master) == ([(0, "STREAM_END")], None)


def test_an_id_in_use_ends_the_stream_and_what_follows_on_it_is_ignored() -> None:
    client = P4Client().ready()
    assert codes(client.arbitrate(1, 1)) == [Code.INVALID_ARGUMENT]
    effects = client.arbitrate(1, 2)
    assert (heard(effects), effects.master) == ([], 0)


def test_a_stream_can_name_neither_another_device_nor_a_second_role() -> None:
    client = P4Client().ready()
    assert codes(client.arbitrate(1, 2, device_id=1)) == [Code.NOT_FOUND]
    effects = client.arbitrate(0, 1, role={"name": "other"})
    assert (codes(effects), effects.master) == ([Code.FAILED_PRECONDITION], None)


def test_each_role_has_its_own_primary_and_the_default_one_is_master() -> None:
    client = P4Client().ready()
    assert codes(client.write(WRITE, role="acl")) == [Code.NOT_FOUND]
    effects = client.arbitrate(1, 9, role={"name": "acl"})
    assert (heard(effects), effects.master) == ([(1, MASTER)], 0)
    assert codes(client.write(WRITE, election_id=9, role="acl")) == [Code.OK]
    assert client.switch.disconnect(0).master == 1


def test_a_write_is_the_primarys_by_its_id_whoever_sends_it() -> None:
    assert codes(P4Client().ready().write(WRITE, replica=2)) == [Code.OK]


def test_a_reboot_forgets_the_highest_id_and_the_pipeline() -> None:
    client = P4Client().ready()
    client.arbitrate(1, 9)
    client.switch.reboot({1: True}, 0.0)
    client.switch.connect(0)
    assert client.arbitrate(0, 1).master == 0
    assert codes(client.write(WRITE)) == [Code.FAILED_PRECONDITION]


def test_only_the_primary_sends_packets_and_a_backup_keeps_its_stream() -> None:
    client = P4Client().ready()
    client.arbitrate(1, 0)
    packet = {"payload": bytes(60), "metadata": [{"metadata_id": 1, "value": b"\2"}]}
    refused = client.call("/StreamChannel", 1, STREAM, packet=packet)
    assert (heard(refused), refused.frames) == ([(1, "STREAM_ERROR")], [])
    assert client.arbitrate(1, 2).master == 1
    ((port, frame),) = client.call("/StreamChannel", 1, STREAM, packet=packet).frames
    assert (port, frame.to_bytes()) == (2, bytes(60))
