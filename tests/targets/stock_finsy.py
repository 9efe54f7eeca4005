"""A controller that leaves connections and arbitration to finsy, as its examples do.

Every replica calls every switch, all with the same first election id. A primary clears the tables,
has all frames sent to it, and hands each to the host that it is for.
"""

import json
import sys
from pathlib import Path

import finsy  # type: ignore[import-not-found]

ADDRESSES, P4INFO, TOPOLOGY = sys.argv[1:]
HOSTS = {host["mac"]: host for host in json.loads(Path(TOPOLOGY).read_text())["hosts"]}


async def serve(switch: finsy.Switch) -> None:
    if not switch.is_primary:
        return
    await switch.delete_all()
    punt = finsy.P4TableAction("punt")
    await switch.modify([finsy.P4TableEntry("l2", is_default_action=True, action=punt)])
    async for packet in switch.read_packets():
        if host := HOSTS.get(packet.payload[:6].hex(":")):
            home = finsy.Controller.current()[str(host["switch"])]
            if home.is_up:
                await home.write(
                    [finsy.P4PacketOut(packet.payload, egress_port=host["port"], _pad=0)]
                )


async def main() -> None:
    options = finsy.SwitchOptions(p4info=Path(P4INFO), p4blob=b"", ready_handler=serve)
    listed = (each.split("=") for each in ADDRESSES.split(","))
    switches = [finsy.Switch(it, address, options(device_id=int(it))) for it, address in listed]
    await finsy.Controller(switches).run()


finsy.run(main())
