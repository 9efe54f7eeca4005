"""Fulmar, a small manager of static routes on pygnmi. See README.md."""

import argparse
import json
import logging
import os
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

import grpc
from pygnmi.client import gNMIclient, gNMIException, telemetryParser

BUGS = {"lost-wakeup", "hopeful-cache"}
WANTED_BUGS = set(os.environ.get("FULMAR_BUGS", "").replace(",", " ").split())
ROUTES = (
    "/network-instances/network-instance[name=default]/protocols"
    "/protocol[identifier=STATIC][name=static]/static-routes"
)
PORTS = {"path": "/interfaces/interface/state/oper-status", "mode": "on_change"}
REDIAL_S = 0.2
BATCH_S = 0.02  # the reports of one failure come from several devices
KEEPALIVE_MS = 2000  # a device that has lost power does not say so

Routes = dict[str, str]  # the interface for each prefix


def has_bug(name: str) -> bool:
    return bool(WANTED_BUGS & {name, "all"})


def as_json(prefix: str, interface: str) -> dict:
    next_hop = {"index": "0", "interface-ref": {"config": {"interface": interface}}}
    return {"prefix": prefix, "next-hops": {"next-hop": [next_hop]}}


class Plan:
    """The routes that each device should have, by what the devices last said of their ports."""

    def __init__(self, topology: dict, intent_file: Path) -> None:
        self._topology, self._intent_file = topology, intent_file
        self._down: set[tuple[int, int]] = set()
        self._lock = threading.Lock()
        # Each is set when that device's routes may have to change.
        self.wakeups = {each: threading.Event() for each in topology["switches"]}
        self._replan()

    def note_ports(self, device: int, states: dict[int, bool]) -> None:
        with self._lock:
            down = self._down - {(device, port) for port in states}
            down |= {(device, port) for port, is_up in states.items() if not is_up}
            if down != self._down:
                self._down = down
                self._replan()

    def _replan(self) -> None:
        neighbours = defaultdict(list)
        for link in self._topology["links"]:
            one, other = ((link[end], link[f"{end}_port"]) for end in "ab")
            if not {one, other} & self._down:
                neighbours[one[0]].append(other)
                neighbours[other[0]].append(one)
        routes: dict[int, Routes] = {each: {} for each in self.wakeups}
        for host in self._topology["hosts"]:
            prefix, ways = f"{host['ip']}/32", [(host["switch"], host["port"])]
            for device, port in ways:
                if prefix not in routes[device]:
                    routes[device][prefix] = f"eth{port}"
                    ways += neighbours[device]
        self.routes = routes
        self._publish()
        for wakeup in self.wakeups.values():
            wakeup.set()

    def _publish(self) -> None:
        intent = {
            device: {ROUTES: {"static": [as_json(*each) for each in routes.items()]}}
            for device, routes in self.routes.items()
        }
        try:
            (draft := self._intent_file.with_suffix(".new")).write_text(json.dumps(intent))
            draft.replace(self._intent_file)
        except OSError as error:
            logging.critical("cannot save the intent: %s", error)
            os._exit(1)


class Keeper:
    """Keeps one device's routes as the plan has them."""

    def __init__(self, number: int, address: str, authority: str, plan: Plan) -> None:
        self._number, self._address, self._authority, self._plan = number, address, authority, plan
        self._wakeup = plan.wakeups[number]
        self._installed: Routes | None = None

    def run(self) -> None:
        while True:
            client = gNMIclient(
                tuple(self._address.split(":")),
                path_cert=self._authority,
                gnmi_timeout=0,
                grpc_options=[("grpc.use_local_subchannel_pool", 1)],
                keepalive_time_ms=KEEPALIVE_MS,
                keepalive_timeout_ms=5 * KEEPALIVE_MS,
            )
            with suppress(gNMIException, grpc.RpcError), closing(client):
                self._serve(client.connect())
            time.sleep(REDIAL_S)

    def _serve(self, client: gNMIclient) -> None:
        logging.info("connected to device %d", self._number)
        updates = client.subscribe({"subscription": [PORTS], "mode": "stream", "encoding": "proto"})
        is_lost = threading.Event()
        threading.Thread(target=self._listen, args=(updates, is_lost)).start()
        if self._installed is None or not has_bug("hopeful-cache"):
            self._installed = self._read(client)
        self._wakeup.set()
        while not is_lost.is_set():
            self._wakeup.wait()
            self._write(client)

    def _listen(self, updates: Iterator, is_lost: threading.Event) -> None:
        with suppress(grpc.RpcError):
            for response in map(telemetryParser, updates):
                states = {
                    int(each["path"].partition("[name=eth")[2].partition("]")[0]): each["val"]
                    == "UP"
                    for each in response.get("update", {}).get("update", ())
                }
                self._plan.note_ports(self._number, states)
        is_lost.set()
        self._wakeup.set()

    def _read(self, client: gNMIclient) -> Routes:
        try:
            reply = client.get(path=[f"{ROUTES}/static"], datatype="config", encoding="json")
        except gNMIException as error:
            if error.orig_exc.code() == grpc.StatusCode.NOT_FOUND:
                return {}
            raise
        entries = (each["val"] for each in reply["notification"][0]["update"])
        return {
            each["prefix"]: each["next-hops"]["next-hop"][0]["interface-ref"]["config"]["interface"]
            for each in entries
        }

    def _write(self, client: gNMIclient) -> None:
        time.sleep(BATCH_S)
        self._wakeup.clear()
        old, new = self._installed, self._plan.routes[self._number]
        gone = [f"{ROUTES}/static[prefix={each}]" for each in old if each not in new]
        changed = [
            (f"{ROUTES}/static[prefix={prefix}]", as_json(prefix, interface))
            for prefix, interface in new.items()
            if old.get(prefix) != interface
        ]
        self._installed = new  # if the Set fails, the next connection reads the truth
        if gone or changed:
            client.set(delete=gone, replace=changed, encoding="json_ietf")
            if has_bug("lost-wakeup"):
                self._wakeup.clear()


def main() -> None:
    parser = argparse.ArgumentParser(prog="fulmar")
    for name, kind in {"devices": str, "ca": str, "topology": Path, "intent": Path}.items():
        parser.add_argument(f"--{name}", type=kind, required=True)
    arguments = parser.parse_args()
    if unknown := WANTED_BUGS - BUGS - {"all"}:
        parser.error(f"FULMAR_BUGS: there is no bug {min(unknown)} (choose from {sorted(BUGS)})")
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    logging.getLogger("pygnmi.client").disabled = True  # Fulmar handles its errors itself
    plan = Plan(json.loads(arguments.topology.read_text()), arguments.intent)
    for number, address in (each.split("=") for each in arguments.devices.split(",")):
        threading.Thread(target=Keeper(int(number), address, arguments.ca, plan).run).start()


main()
