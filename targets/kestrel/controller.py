"""Runs one replica of Kestrel. See README.md."""

import argparse
import os
from pathlib import Path

from kestrel.bugs import Bugs
from kestrel.inventory import Inventory
from kestrel.journal import Journal
from kestrel.peers import Peers
from kestrel.reactor import Reactor
from kestrel.replica import Replica


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--id", type=int, required=True)
    parser.add_argument("--port", type=int, required=True, help="where switches connect")
    parser.add_argument("--peer-port", type=int, required=True, help="where replicas connect")
    parser.add_argument("--peers", required=True, help="host:port of every replica, in order")
    parser.add_argument("--topology", type=Path, required=True)
    parser.add_argument("--state-dir", type=Path, required=True)
    arguments = parser.parse_args()

    reactor = Reactor()
    bugs = Bugs(reactor, os.environ.get("KESTREL_BUGS", ""), os.environ.get("KESTREL_NOTES"))
    replica = Replica(
        reactor,
        Inventory(arguments.topology),
        Peers(reactor, arguments.id, arguments.peers.split(",")),
        Journal(reactor, arguments.state_dir),
        bugs,
    )
    replica.listen(arguments.port, arguments.peer_port)
    reactor.run()


if __name__ == "__main__":
    main()
