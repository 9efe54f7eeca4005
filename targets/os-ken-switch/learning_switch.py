"""A learning switch, as the tutorials have it: it learns from packet-ins, and never unlearns."""

from os_ken.base.app_manager import OSKenApp
from os_ken.controller import ofp_event
from os_ken.controller.handler import CONFIG_DISPATCHER, MAIN_DISPATCHER, set_ev_cls
from os_ken.lib.packet.ethernet import ethernet
from os_ken.ofproto import ofproto_v1_3 as openflow
from os_ken.ofproto import ofproto_v1_3_parser as messages


class LearningSwitch(OSKenApp):
    OFP_VERSIONS = (openflow.OFP_VERSION,)

    def __init__(self, *args, **kwargs):
        super().__init__(*args, **kwargs)
        self.ports = {}  # by switch and MAC address

    @set_ev_cls(ofp_event.EventOFPSwitchFeatures, CONFIG_DISPATCHER)
    def on_switch(self, event):
        to_us = messages.OFPActionOutput(openflow.OFPP_CONTROLLER, openflow.OFPCML_NO_BUFFER)
        add_flow(event.msg.datapath, 0, messages.OFPMatch(), to_us)

    @set_ev_cls(ofp_event.EventOFPPacketIn, MAIN_DISPATCHER)
    def on_packet(self, event):
        switch, in_port = event.msg.datapath, event.msg.match["in_port"]
        frame, _, _ = ethernet.parser(event.msg.data)
        self.ports[switch.id, frame.src] = in_port
        out_port = self.ports.get((switch.id, frame.dst))
        output = messages.OFPActionOutput(out_port or openflow.OFPP_FLOOD)
        if out_port:
            match = messages.OFPMatch(in_port=in_port, eth_src=frame.src, eth_dst=frame.dst)
            add_flow(switch, 1, match, output)
        switch.send_msg(
            messages.OFPPacketOut(switch, openflow.OFP_NO_BUFFER, in_port, [output], event.msg.data)
        )


def add_flow(switch, priority, match, action):
    apply = messages.OFPInstructionActions(openflow.OFPIT_APPLY_ACTIONS, [action])
    switch.send_msg(
        messages.OFPFlowMod(switch, priority=priority, match=match, instructions=[apply])
    )
