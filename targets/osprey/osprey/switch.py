"""One switch's connection to this replica: its role, its ports and its flow tables.

Taking a switch over has three steps. Ask for the master role; once that is granted, read its
ports and its tables; once the tables are known, send what differs. `audit` repeats all three, and
so mends whatever was lost on the way.
"""

import logging
import time

from os_ken.ofproto import ofproto_v1_3 as openflow
from os_ken.ofproto import ofproto_v1_3_parser as messages

from osprey.routing import FORWARDING_TABLE

LOG = logging.getLogger("osprey")

_ALL_BITS = 2**64 - 1


class Switch:
    def __init__(self, datapath):
        self.datapath = datapath
        self.dpid = datapath.id
        self.connected_s = time.monotonic()
        self.term = None  # ours, while the store says that the switch is ours
        self.is_master = False  # and the switch has said so too
        self.up_ports = None
        self._installed = None  # cookies
        self._has_stood_back = False
        self._reading_xid = None
        self._cookies_read = set()
        self._ports_read = set()

    @property
    def is_ready(self):
        return self.is_master and self._installed is not None

    def take(self, term):
        if term != self.term:
            self.let_go()
            self.term = term
            self._has_stood_back = False
            self._ask_for_role(openflow.OFPCR_ROLE_MASTER, term)

    def leave_to(self, term):
        """Another replica has the switch, in that term."""
        self.let_go()
        if not self._has_stood_back:
            self._has_stood_back = True
            self._ask_for_role(openflow.OFPCR_ROLE_SLAVE, term)

    def let_go(self):
        if self.is_master:
            LOG.info("released switch %d", self.dpid)
        self.term = self.up_ports = self._installed = self._reading_xid = None
        self.is_master = False

    def audit(self):
        if self.term is not None:
            # A switch does not tell a master that it has been deposed, so ask again.
            self._ask_for_role(openflow.OFPCR_ROLE_MASTER, self.term)

    def on_role(self, reply):
        if reply.role != openflow.OFPCR_ROLE_MASTER or reply.generation_id != self.term:
            return
        if not self.is_master:
            LOG.info("master of switch %d in term %d", self.dpid, self.term)
            self.is_master = True
        self.datapath.send_msg(messages.OFPPortDescStatsRequest(self.datapath))
        request = messages.OFPFlowStatsRequest(self.datapath)
        self._reading_xid = self.datapath.set_xid(request)
        self._cookies_read = set()
        self.datapath.send_msg(request)

    def on_ports(self, reply):
        self._ports_read |= {port.port_no for port in reply.body if _is_up(port)}
        if not reply.flags & openflow.OFPMPF_REPLY_MORE:
            ports, self._ports_read = self._ports_read, set()
            if self.is_master:
                self.up_ports = ports

    def on_port_status(self, status):
        if self.up_ports is None:
            return  # the description that we will be sent is newer than this
        if status.reason != openflow.OFPPR_DELETE and _is_up(status.desc):
            self.up_ports.add(status.desc.port_no)
        else:
            self.up_ports.discard(status.desc.port_no)

    def on_flows(self, reply):
        if reply.xid == self._reading_xid:
            self._cookies_read |= {entry.cookie for entry in reply.body}
            if not reply.flags & openflow.OFPMPF_REPLY_MORE:
                self._installed, self._reading_xid = self._cookies_read, None

    def program(self, flows):
        """Adds before it deletes, so that a route that changes is never missing."""
        wanted = {flow.cookie: flow for flow in flows}
        missing, surplus = wanted.keys() - self._installed, self._installed - wanted.keys()
        for cookie in missing:
            self._add(cookie, wanted[cookie])
        for cookie in surplus:
            self._delete(cookie)
        if missing or surplus:
            self._installed = set(wanted)
            self._reading_xid = None  # a reading that is on its way is out of date now

    def send_frame(self, ports, frame):
        outputs = [messages.OFPActionOutput(port) for port in ports]
        self.datapath.send_msg(
            messages.OFPPacketOut(
                self.datapath, openflow.OFP_NO_BUFFER, openflow.OFPP_CONTROLLER, outputs, frame
            )
        )

    def _ask_for_role(self, role, term):
        self.datapath.send_msg(messages.OFPRoleRequest(self.datapath, role, term))

    def _add(self, cookie, flow):
        if flow.tenant is None:
            output = messages.OFPActionOutput(flow.out_port, openflow.OFPCML_NO_BUFFER)
            instructions = [messages.OFPInstructionActions(openflow.OFPIT_APPLY_ACTIONS, [output])]
        else:
            instructions = [
                messages.OFPInstructionWriteMetadata(flow.tenant, _ALL_BITS),
                messages.OFPInstructionGotoTable(FORWARDING_TABLE),
            ]
        self.datapath.send_msg(
            messages.OFPFlowMod(
                self.datapath,
                cookie=cookie,
                table_id=flow.table,
                priority=flow.priority,
                match=messages.OFPMatch(**dict(flow.match)),
                instructions=instructions,
            )
        )

    def _delete(self, cookie):
        self.datapath.send_msg(
            messages.OFPFlowMod(
                self.datapath,
                cookie=cookie,
                cookie_mask=_ALL_BITS,
                table_id=openflow.OFPTT_ALL,
                command=openflow.OFPFC_DELETE,
                out_port=openflow.OFPP_ANY,
                out_group=openflow.OFPG_ANY,
            )
        )


def _is_up(port):
    return port.port_no <= openflow.OFPP_MAX and not port.state & openflow.OFPPS_LINK_DOWN
