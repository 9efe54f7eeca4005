"""Prints a hash of all that the emulated network does under random and damaged messages.

Run it in two checkouts, to see whether a change to the switches has changed their behaviour:

    PYTHONPATH=. .venv/bin/python -P ../new/bench/same_switch.py [RUNS]

The hash covers every byte sent to a controller, its description, each warning and each verdict.
"""

import hashlib
import sys
from collections.abc import Iterator
from random import Random

from tests.fabric import messages as of
from tests.fabric.rig import MACS, TOPOLOGY, Rig
from tests.fabric.test_hostile_bytes import SOUND_MESSAGES, framed
from tests.fabric.traffic import Traffic
from winnow.fabric.checking.invariants import Checker
from winnow.fabric.openflow.describe import describe_message


def damaged(message: bytes, random: Random) -> bytes:
    at = random.randrange(len(message))
    wrong = bytes([random.choice((0, 1, 2, 8, 255, random.randrange(256)))])
    return framed(message[:at] + random.choice((b"", *[wrong + message[at + 1 :]] * 5)))


def observations(seed: int) -> Iterator[object]:
    random, traffic, rig = Random(seed), Traffic(seed, ties=True), Rig()
    network, now_s = rig.network, 0.0
    for _ in range(400):
        now_s += random.choice((0, 0.01, 0.7))
        switch = random.choice((1, 1, 1, 2, 3))
        others = (random.choice(of.REQUESTS), random.choice(SOUND_MESSAGES), traffic.packet_out())
        message = random.choice((traffic.command(), traffic.command(), *others))
        message = damaged(message, random) if random.random() < 0.3 else message
        network.receive(switch, random.choice((0, 0, 0, 1)), message, now_s)
        link, chance = random.choice(TOPOLOGY.links), random.random()
        if chance < 0.03:
            network.set_link(link.a, link.b, random.random() < 0.7, now_s)
        elif chance < 0.2:
            sender, addressee = random.sample(sorted(MACS), 2)
            network.host_send(sender, addressee, now_s)
        network.expire(now_s)
        yield describe_message(message), network.changes, network.leading_replica()
        yield from ((sent, describe_message(sent[2])) for sent in network.outbox)
        network.outbox.clear()
        for name in ("one-master", "loop", "isolation", "blackhole"):
            yield Checker(network, [name], {}).check()
    yield list(network.warnings), sorted(network.frames_received.items())


if __name__ == "__main__":
    digest, count = hashlib.sha256(), 0
    for run in range(int(sys.argv[1]) if len(sys.argv) > 1 else 200):
        for observation in observations(run):
            digest.update(repr(observation).encode())
            count += 1
    print(f"{count:,} observations: {digest.hexdigest()[:16]}")
