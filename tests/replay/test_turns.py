import struct

from winnow.replay.bursts import Reader, read_script
from winnow.replay.fingerprints import Lore
from winnow.replay.turns import Turns, recorded_turns
from winnow.testbed.policy import Channel, Moment
from winnow.testbed.queues import Queues
from winnow.trace.events import Fate, Input, Message, Record, Settle
from winnow.trace.lines import SETTLE, Line

PACKET_IN, FLOW_MOD = (struct.pack("!BBHI48x", 4, kind, 56, 0) for kind in (10, 14))


def test_turns_follow_the_answers_and_leave_out_a_switch_that_got_none() -> None:
    records: list[Record] = [
        Settle(0, SETTLE, 0, None),
        Input(1, 0, Line("host-send", host="h1", to="h2"), None, changed=True),
        *(Message(2, switch, ~0, PACKET_IN, 1, Fate.DELIVERED) for switch in (1, 2, 3)),
        *(Message(3, ~0, switch, FLOW_MOD, 2, Fate.DELIVERED) for switch in (3, 4, 1, 3)),
        Settle(4, SETTLE, 3, None),
    ]
    (burst,) = Reader(records, read_script(records), Lore(), 0.01).bursts
    assert recorded_turns(burst, burst.steps[0]) == (3, 1)


def test_each_report_waits_until_the_controller_is_done_with_the_one_before() -> None:
    queues = Queues()
    turns = Turns(queues)
    turns.begin((3, 1, 2), 0.0)
    fates = [
        queues.admit(switch, Channel(switch, ~0, lambda data: None), turns.reason_to_wait(switch))
        for switch in (1, 2, 3)
    ]
    assert fates == [Fate.HELD, Fate.HELD, Fate.DELIVERED]
    turns.tick(Moment(0.01, is_still=False))
    assert not queues.orders.outcomes
    turns.tick(Moment(0.02, is_still=True))
    assert queues.orders.outcomes == [(1, Fate.DELIVERED)]
    turns.tick(Moment(1.0, is_still=False))
    assert turns.is_over
