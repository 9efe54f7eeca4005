"""A toy P4Runtime controller on plain grpcio, with that library's own way of calling again.

Every replica calls every switch, with gNMI on a connection of its own. Replica 0 is the first
primary, and any replica claims a switch that has become vacant. A primary writes an entry for each
change of a port, and sends each packet back. The environment's variables make it misbehave.
"""

import asyncio
import os
import sys
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import Any

import grpc  # type: ignore[import-untyped]
from google.protobuf import text_format

from winnow.protocols.grpc_definitions import gnmi, p4, p4_config

REPLICA, ADDRESSES = int(sys.argv[1]), dict(each.split("=") for each in sys.argv[2].split(","))
P4INFO = text_format.Parse(Path(sys.argv[3]).read_text(), p4_config.P4Info())
IDS = {each.preamble.alias: each.preamble.id for each in (*P4INFO.tables, *P4INFO.actions)}
PUNT = {"action": {"action_id": IDS["punt"]}}
MACS = count(1 + (REPLICA << 32))
UNKNOWN_GET = gnmi.GetRequest(path=[{"elem": [{"name": "system"}]}]).SerializeToString()


def channel_to(address: str) -> Any:
    options = [("grpc.use_local_subchannel_pool", 1), ("grpc.http2.bdp_probe", 0)]
    compression = grpc.Compression.Gzip if "ENTRIES" in os.environ else None
    if authority := os.environ.get("CA"):
        credentials = grpc.ssl_channel_credentials(Path(authority).read_bytes())
        return grpc.aio.secure_channel(address, credentials, options, compression)
    return grpc.aio.insecure_channel(address, options, compression)


class Keeper:
    def __init__(self, number: str) -> None:
        self.device, self.address = int(number), ADDRESSES[number]
        self.channel = channel_to(self.address)
        self.election_id, self.is_primary = 0, False

    async def call(self, method: str, **fields: object) -> None:
        kind, election_id = getattr(p4, f"{method}Request"), {"low": self.election_id}
        request = kind(device_id=self.device, election_id=election_id, **fields)
        await self.channel.unary_unary(f"/p4.v1.P4Runtime/{method}")(request.SerializeToString())

    async def insert(self, entries: int) -> None:
        matches = (
            [{"field_id": 1, "exact": {"value": next(MACS).to_bytes(6)}}] for _ in range(entries)
        )
        made = ({"table_id": IDS["l2"], "match": each, "action": PUNT} for each in matches)
        await self.call(
            "Write", updates=[{"type": "INSERT", "entity": {"table_entry": it}} for it in made]
        )

    async def take_over(self) -> None:
        config = {"p4info": P4INFO}
        await self.call("SetForwardingPipelineConfig", action="VERIFY_AND_COMMIT", config=config)
        default = {"table_id": IDS["l2"], "is_default_action": True, "action": PUNT}
        await self.call("Write", updates=[{"type": "MODIFY", "entity": {"table_entry": default}}])
        if "ENTRIES" in os.environ and self.device == 1:
            await self.insert(int(os.environ["ENTRIES"]))
            request = p4.ReadRequest(device_id=1, entities=[{"table_entry": {}}])
            replies = self.channel.unary_stream("/p4.v1.P4Runtime/Read")(
                request.SerializeToString()
            )
            sizes = [len(p4.ReadResponse.FromString(each).entities) async for each in replies]
            print("read", sum(sizes), flush=True)

    async def arbitrate(self) -> None:
        stream = self.channel.stream_stream("/p4.v1.P4Runtime/StreamChannel")(wait_for_ready=True)

        async def claim(election_id: int) -> None:
            self.election_id = election_id
            update = {
                "device_id": self.device,
                "election_id": {"low": election_id} if election_id else None,
            }
            await stream.write(p4.StreamMessageRequest(arbitration=update).SerializeToString())

        await claim(0 if REPLICA else 1)
        async for data in stream:
            response = p4.StreamMessageResponse.FromString(data)
            if response.HasField("packet"):
                await stream.write(data)  # a packet-out has the same fields
                continue
            update = response.arbitration
            self.is_primary = update.status.code == 0
            if self.is_primary:
                await self.take_over()
            elif (
                update.status.code == grpc.StatusCode.NOT_FOUND.value[0] and update.election_id.low
            ):
                await claim(update.election_id.low + 1 + REPLICA)

    async def watch_ports(self) -> None:
        path = {"elem": [{"name": "..."}, {"name": "oper-status"}]}
        wanted = {"updates_only": True, "subscription": [{"path": path}]}
        requests = [gnmi.SubscribeRequest(subscribe=wanted).SerializeToString()]
        async with channel_to(self.address) as channel:
            if "REBOOTS" in os.environ:
                with suppress(grpc.RpcError):
                    await channel.unary_unary("/gnoi.system.System/Reboot")(b"")
            subscribe = channel.stream_stream("/gnmi.gNMI/Subscribe")
            async for data in subscribe(iter(requests), wait_for_ready=True):
                if self.is_primary and gnmi.SubscribeResponse.FromString(data).HasField("update"):
                    await self.insert(1)
                    if method := os.environ.get("DIES_AFTER"):
                        with suppress(grpc.RpcError):
                            await channel.unary_unary(method)(UNKNOWN_GET)
                        os._exit(1)
                    if "GIVES_UP" in os.environ:
                        return


async def again_and_again(job: Any) -> None:
    while True:
        with suppress(grpc.RpcError, asyncio.InvalidStateError):
            await job()
        pause_s = 10 if os.environ.get("LATE") == job.__name__ else 0.05
        await asyncio.sleep(1e6 if "GIVES_UP" in os.environ else pause_s)


async def main() -> None:
    keepers = [] if "MUTE" in os.environ else [*map(Keeper, ADDRESSES)]
    jobs = (job for each in keepers for job in (each.arbitrate, each.watch_ports))
    await asyncio.gather(asyncio.sleep(1e6), *map(again_and_again, jobs))


asyncio.run(main())
