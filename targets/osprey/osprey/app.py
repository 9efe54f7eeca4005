"""The os-ken application. All that changes a replica's state runs in its one event loop.

A link fails. The master of each end hears of it, and writes that switch's live ports to
`ports/DPID`. Every replica's watch brings the change, each works out the same new routes, and
each programs the switches of which it is master.
"""

import functools
import logging
import os
import random

from os_ken.base.app_manager import OSKenApp
from os_ken.controller import ofp_event
from os_ken.controller.event import EventBase
from os_ken.controller.handler import (
    DEAD_DISPATCHER,
    HANDSHAKE_DISPATCHER,
    MAIN_DISPATCHER,
    set_ev_cls,
)
from os_ken.lib import hub
from os_ken.ofproto import ofproto_v1_3 as openflow

from osprey import etcd, routing
from osprey.bugs import Bug, PlantedBugs
from osprey.hosts import HostTracker
from osprey.inventory import Inventory
from osprey.mastership import HEAD_START_S, JOINING_HEAD_START_S, Mastership
from osprey.session import keep_sessions
from osprey.switch import Switch

LOG = logging.getLogger("osprey")

_AUDIT_EVERY_S = 1.0
_PROBE_EVERY_S = 0.5
_BATCH_ROUTES_FOR_S = 0.02
_MOST_HANDSHAKE_S = 1.0


class EventCall(EventBase):
    def __init__(self, function, arguments):
        super().__init__()
        self.function = function
        self.arguments = arguments


def fatal(function):
    """os-ken logs an exception and carries on. We would rather let another replica take over."""

    @functools.wraps(function)
    def guarded(*arguments):
        try:
            function(*arguments)
        except Exception:
            LOG.exception("giving up")
            os._exit(1)

    return guarded


class Osprey(OSKenApp):
    OFP_VERSIONS = (openflow.OFP_VERSION,)

    def __init__(self, *args, **kwargs):
        super().__init__(*args, **kwargs)
        self._replica = int(os.environ["OSPREY_REPLICA"])
        self._replicas = int(os.environ["OSPREY_REPLICAS"])
        self._etcd = etcd.Etcd(os.environ["OSPREY_ETCD"])
        self._inventory = Inventory(os.environ["OSPREY_INVENTORY"])
        self._bugs = PlantedBugs()
        self._admission_flows = routing.admission_flows(self._inventory)
        self._switches = {}
        self._session = self._mastership = self._hosts = None
        self._cables, self._places = set(), {}
        self._forwarding_flows = {}
        self._is_routing_due = False

    def start(self):
        super().start()
        self.threads += [
            hub.spawn(fatal(keep_sessions), self._etcd, self._bugs, self._post, self),
            hub.spawn(self._repeat, _AUDIT_EVERY_S, self._audit),
            hub.spawn(self._repeat, _PROBE_EVERY_S, self._probe),
        ]

    # The store

    def on_session_began(self, session):
        LOG.info("joined the cluster with lease %x", session.lease)
        self._bugs.all_mended()
        self._session = session
        self._mastership = Mastership(self._replica, self._replicas, self._bugs, session)
        self._hosts = HostTracker(self._inventory, session, self._mastership)
        self._reconcile()
        self._route()
        self._later(JOINING_HEAD_START_S, self._reconcile)

    def on_session_ended(self):
        LOG.warning("left the cluster: the lease is lost")
        self._session = self._mastership = self._hosts = None
        for switch in self._switches.values():
            switch.let_go()

    def on_store_changed(self, session):
        if session is self._session:
            self._reconcile()

    def _reconcile(self):
        if self._session:
            self._mastership.reconcile(self._switches)
            for switch in self._switches.values():
                self._publish_ports(switch)
            self._hosts.write_sightings()
            self._follow_network()

    def _publish_ports(self, switch):
        key = f"ports/{switch.dpid}"
        if switch.up_ports is not None and self._session.can_write(key):
            value = {"dpid": switch.dpid, "up": sorted(switch.up_ports)}
            known = self._session.records.get(key)
            if known is None or known.value != value:
                self._session.write(key, self._mastership.fence(switch), etcd.put(key, value))

    # Routes

    def _follow_network(self):
        up_ports = {one.value["dpid"]: one.value["up"] for one in self._session.under("ports/")}
        cables, places = routing.live_cables(self._inventory, up_ports), self._hosts.places()
        if (cables, places) == (self._cables, self._places):
            return
        for cable in sorted(cables ^ self._cables):
            condition = "up" if cable in cables else "down"
            LOG.info("link %d-%d is %s", cable[0].dpid, cable[1].dpid, condition)
        for host in self._inventory.hosts:
            if places.get(host) != self._places.get(host):
                LOG.info("host %s is at %s", host.name, places.get(host, "large"))
        has_lost_cable = bool(self._cables - cables)
        self._cables, self._places = cables, places
        if has_lost_cable:
            self._repair()
        elif not self._is_routing_due:
            self._is_routing_due = True
            self._later(_BATCH_ROUTES_FOR_S, self._route)

    def _route(self):
        self._is_routing_due = False
        self._forwarding_flows = routing.forwarding_flows(self._cables, self._places)
        for switch in self._switches.values():
            if switch.is_ready:
                self._program(switch)

    def _repair(self):
        """Frames are being lost, so this does not wait for more news to gather."""
        self._forwarding_flows = routing.forwarding_flows(self._cables, self._places)
        for switch in self._switches.values():
            if switch.is_master if Bug.EARLY_REPAIR in self._bugs else switch.is_ready:
                if not switch.is_ready:
                    self._bugs.fired(Bug.EARLY_REPAIR, f"switch {switch.dpid}")
                self._program(switch)

    def _program(self, switch):
        switch.program(self._admission_flows + self._forwarding_flows.get(switch.dpid, []))

    # The switches

    @set_ev_cls(
        ofp_event.EventOFPStateChange, [HANDSHAKE_DISPATCHER, MAIN_DISPATCHER, DEAD_DISPATCHER]
    )
    @fatal
    def on_connection(self, event):
        datapath = event.datapath
        if event.state == HANDSHAKE_DISPATCHER:
            hub.spawn_after(_MOST_HANDSHAKE_S, _close_if_stuck, datapath)
            return
        # The end of a switch's old connection may be noticed after the start of its new one.
        known = self._switches.get(datapath.id)
        if known and (event.state == MAIN_DISPATCHER or known.datapath is datapath):
            LOG.info("switch %d disconnected", datapath.id)
            self._switches.pop(datapath.id).let_go()
        if event.state == MAIN_DISPATCHER and datapath.state == MAIN_DISPATCHER:
            LOG.info("switch %d connected", datapath.id)
            self._switches[datapath.id] = Switch(datapath)
            self._later(HEAD_START_S, self._reconcile)
        self._reconcile()

    @set_ev_cls(ofp_event.EventOFPRoleReply, MAIN_DISPATCHER)
    @fatal
    def on_role(self, event):
        if switch := self._sender_of(event):
            switch.on_role(event.msg)

    @set_ev_cls(ofp_event.EventOFPPortDescStatsReply, MAIN_DISPATCHER)
    @fatal
    def on_ports(self, event):
        if switch := self._sender_of(event):
            switch.on_ports(event.msg)
            self._publish_ports(switch)

    @set_ev_cls(ofp_event.EventOFPPortStatus, MAIN_DISPATCHER)
    @fatal
    def on_port_status(self, event):
        if switch := self._sender_of(event):
            switch.on_port_status(event.msg)
            self._publish_ports(switch)

    @set_ev_cls(ofp_event.EventOFPFlowStatsReply, MAIN_DISPATCHER)
    @fatal
    def on_flows(self, event):
        if switch := self._sender_of(event):
            was_ready = switch.is_ready
            switch.on_flows(event.msg)
            if switch.is_ready:
                self._program(switch)
                if not was_ready:
                    self._hosts.search([switch])

    @set_ev_cls(ofp_event.EventOFPPacketIn, MAIN_DISPATCHER)
    @fatal
    def on_packet(self, event):
        if (switch := self._sender_of(event)) and switch.is_master:
            self._hosts.on_frame(switch, event.msg.match["in_port"], event.msg.data)

    def _sender_of(self, event):
        switch = self._switches.get(event.msg.datapath.id)
        return switch if switch and switch.datapath is event.msg.datapath else None

    # Timers

    def _audit(self):
        self._reconcile()
        for switch in self._switches.values():
            switch.audit()

    def _probe(self):
        if self._session:
            self._hosts.probe(self._switches)

    @set_ev_cls(EventCall)
    @fatal
    def on_call(self, event):
        event.function(*event.arguments)

    def _post(self, function, *arguments):
        """Has the event loop make a call. Its queue is bounded, so it must not post to itself."""
        self.send_event(self.name, EventCall(function, arguments))

    def _later(self, delay_s, function):
        hub.spawn_after(delay_s, self._post, function)

    def _repeat(self, period_s, function):
        while True:
            hub.sleep(period_s * random.uniform(0.9, 1.1))
            self._post(function)


def _close_if_stuck(datapath):
    """os-ken would wait for ever. The switch dials again."""
    if datapath.state not in (MAIN_DISPATCHER, DEAD_DISPATCHER):
        datapath.close()
