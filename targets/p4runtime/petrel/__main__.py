"""Starts one replica. While it leads the cluster, it calls and programs all the switches."""

import argparse
import asyncio
import logging
from pathlib import Path

from petrel.cluster import Cluster
from petrel.routes import Fabric
from petrel.switches import SwitchKeeper

_CALLS_AT_ONCE, _PAUSE_S = 10, 0.2


async def lead(cluster: Cluster, arguments: argparse.Namespace) -> None:
    fabric = Fabric(arguments.topology, cluster)
    listed = (each.split("=") for each in arguments.switches.split(",") if each)
    async with asyncio.TaskGroup() as group:
        for started, (number, address) in enumerate(listed, 1):
            keeper = SwitchKeeper(int(number), address, arguments.p4info, fabric, cluster)
            group.create_task(keeper.run())
            if started % _CALLS_AT_ONCE == 0:  # or the handshakes would hold the heartbeats up
                await asyncio.sleep(_PAUSE_S)


async def main() -> None:
    parser = argparse.ArgumentParser(prog="petrel")
    kinds = {"replica": int, "peer-port": int, "peers": str, "switches": str}
    for name, kind in (kinds | dict.fromkeys(("p4info", "topology", "state-dir"), Path)).items():
        parser.add_argument(f"--{name}", type=kind, required=True)
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    logging.getLogger("finsy").disabled = True  # Petrel handles and logs its errors itself
    cluster = Cluster(arguments.replica, arguments.peers.split(","), arguments.state_dir)
    async with asyncio.TaskGroup() as group:
        group.create_task(cluster.run(arguments.peer_port))
        while True:
            term = await cluster.elected()
            reign = group.create_task(lead(cluster, arguments))
            await cluster.deposed(term)
            reign.cancel()


asyncio.run(main())
