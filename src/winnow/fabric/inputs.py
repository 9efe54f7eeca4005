"""Carries out the inputs that change the data plane, in a run or in the diagnosis of its trace."""

from winnow.fabric.network import Network
from winnow.trace.scenarios.lines import USUAL_LOSS_PERCENT, Line


def rewire(network: Network, line: Line, now_s: float) -> bool:
    """Returns False if the input changed nothing, or is not of such a kind."""
    match line:
        case Line(do="link-down" | "link-up", a=int(near), b=int(far)):
            return network.set_link(near, far, line.do == "link-up", now_s, line.a_port)
        case Line(do="link-silent", a=int(near), b=int(far)):
            return network.note_cables(
                network.wiring.silence_link(near, far, line.a_port, line.way)
            )
        case Line(do="link-lossy", a=int(near), b=int(far)):
            percent = line.percent or USUAL_LOSS_PERCENT
            return network.wiring.make_lossy(near, far, line.a_port, line.way, percent)
        case Line(do="link-move", a=int(near), b=int(far), switch=int(switch), port=int(port)):
            ports = network.wiring.move_link(near, far, line.a_port, (switch, port))
            return network.note_cables(ports)
        case Line(do="switch-down" | "switch-power-loss" | "switch-up", switch=int(switch)):
            return network.set_switch(switch, line.do == "switch-up", now_s)
        case Line(do="port-down" | "port-up", switch=int(switch), port=int(port)):
            return network.set_edge_port(switch, port, line.do == "port-up", now_s)
        case Line(do="host-move", host=str(host), switch=int(switch), port=int(port)):
            return network.move_host(host, switch, port, now_s)
    return False
