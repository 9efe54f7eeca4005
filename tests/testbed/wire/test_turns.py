"""In a steered run, the seed decides what each process reads next."""

from collections.abc import Iterable
from itertools import permutations

from winnow.testbed.policy import Channel
from winnow.testbed.wire.conditions import InTransit
from winnow.testbed.wire.turns import PATIENCE_S, Delivery, Turns
from winnow.trace.events import MessageRoute


def channel(sender: int, receiver: int, port: str = "store") -> Channel:
    route = MessageRoute(port, "controller", "store", 0, False)
    return Channel(~sender, ~receiver, lambda _data: None, route=route)


def new_turns(seed: int = 1) -> Turns:
    return Turns(seed, "controller")


def send(turns: Turns, way: Channel, text: str, now_s: float = 0.0) -> bool:
    return turns.admit(way, InTransit(now_s, text.encode(), 0, ""), now_s)


def texts(deliveries: Iterable[Delivery]) -> list[str]:
    return [message.data.decode() for _, message in deliveries]


def one_turn(turns: Turns, now_s: float = 0.0) -> list[str]:
    return texts(turns.due(True, now_s))


def order_read(seed: int, senders: Iterable[int]) -> list[list[str]]:
    turns = new_turns(seed)
    for sender in senders:
        send(turns, channel(sender, 3), str(sender))
    return [one_turn(turns) for _ in range(3)]


def test_a_process_reads_one_channel_a_turn_in_the_seeds_order_whoever_sent_first() -> None:
    orders = [order_read(1, senders) for senders in permutations(range(3))]
    assert sorted(orders[0]) == [["0"], ["1"], ["2"]]
    assert all(each == orders[0] for each in orders)


def test_every_order_is_that_of_some_seed() -> None:
    assert len({str(order_read(seed, range(3))) for seed in range(1, 60)}) == 6


def test_nothing_goes_while_a_process_works_and_then_each_process_gets_its_own() -> None:
    turns = new_turns()
    send(turns, channel(0, 1), "a")
    send(turns, channel(0, 2), "b")
    assert texts(turns.due(False, PATIENCE_S / 2)) == []
    assert sorted(one_turn(turns)) == ["a", "b"]


def test_what_is_sent_during_a_round_waits_for_all_of_that_round() -> None:
    turns, ways = new_turns(), [channel(sender, 3) for sender in range(2)]
    for way in ways:
        send(turns, way, "old")
    assert one_turn(turns) == ["old"]
    for way in ways:
        send(turns, way, "new")
    assert [one_turn(turns) for _ in range(4)] == [["old"], ["new"], ["new"], []]


def test_timers_that_end_a_rest_a_little_apart_are_read_in_the_seeds_order() -> None:
    orders = []
    for first, second in ((0, 1), (1, 0)):
        turns = new_turns()
        assert one_turn(turns) == []
        send(turns, channel(first, 3), str(first), 5.0)
        assert one_turn(turns, 5.001) == []
        send(turns, channel(second, 3), str(second), 5.003)
        orders.append(one_turn(turns, 5.006) + one_turn(turns, 5.006))
    assert orders[0] == orders[1] and len(orders[0]) == 2


def test_a_long_spell_of_work_delays_messages_only_once() -> None:
    turns, way = new_turns(), channel(0, 1)
    assert send(turns, way, "first") and send(turns, way, "second", PATIENCE_S / 2)
    assert texts(turns.due(False, PATIENCE_S)) == ["first", "second"]
    assert not send(turns, way, "third", 0.4)
    assert one_turn(turns, 0.5) == []
    assert send(turns, way, "fourth", 0.6)


def test_no_message_waits_over_ten_milliseconds_however_many_go_before_it() -> None:
    turns = new_turns()
    for sender in range(20):
        send(turns, channel(sender, 30), "a")
    assert len(one_turn(turns, 0.009) + one_turn(turns, 0.01)) == 20


def test_a_channel_that_closes_gets_all_its_messages_in_their_order() -> None:
    turns, ways = new_turns(), [channel(sender, 3) for sender in range(2)]
    for way in ways:
        send(turns, way, "old")
    one_turn(turns)
    [waiting] = [way for way in ways if way.held]
    send(turns, waiting, "new")
    assert texts(turns.all_of(waiting)) == ["old", "new"]
    assert not (waiting.held or turns.are_any_waiting)
