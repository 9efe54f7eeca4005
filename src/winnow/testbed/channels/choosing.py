"""Chooses between private networks and the shared one, and sets the chosen wiring up."""

import os
from contextlib import ExitStack, closing
from pathlib import Path

from winnow.testbed.channels.private_wiring import PrivateWiring
from winnow.testbed.channels.shared_wiring import SharedWiring
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.system.addresses import Addresses
from winnow.testbed.system.namespaces import (
    HOW_TO_ALLOW,
    WINNOWS_OWN,
    Namespaces,
    testbed_failure,
    why_denied,
)
from winnow.testbed.system.networks import Networks
from winnow.testbed.system.ports import Ports
from winnow.testbed.system.stacks import why_no_stacks
from winnow.testbed.wire.exchange import Exchange
from winnow.testbed.wire.wiring import ProcessWiring
from winnow.trace.errors import BadInputError
from winnow.trace.targets.layout import Layout

# With "shared", the processes use the machine's network, and so can reach programs outside the run.
# It is off because fixed ports and UDP do not work then. See journal/a-network-for-each-process.md.
NETWORK_VARIABLE = "WINNOW_NETWORK"


def make_wiring(
    layout: Layout,
    exchange: Exchange,
    clock: SkippingClock,
    namespaces: Namespaces | None,
    folder: Path,
    resources: ExitStack,
) -> ProcessWiring:
    wanted = os.environ.get(NETWORK_VARIABLE) or "private"
    if wanted not in ("private", "shared"):
        raise BadInputError(f'{NETWORK_VARIABLE} is "{wanted}" (use "private" or "shared")')
    ports = resources.enter_context(Ports(layout.fixed_ports))
    why = f"{NETWORK_VARIABLE}=shared is set" if wanted == "shared" else ""
    if namespaces is None:
        why = f"{why_denied()}. {HOW_TO_ALLOW}"
    if namespaces is None or (why := why or why_no_stacks(namespaces)):
        for each in layout.processes.values():
            if each.net_admin or each.sysctls or each.networks:
                raise BadInputError(f'"{each.name}" needs a network of its own, and {why}')
        addresses = Addresses(layout, ports, has_fronts=True)
        entrance = namespaces.entrance() if namespaces else WINNOWS_OWN
        return resources.enter_context(closing(SharedWiring(addresses, exchange, entrance, why)))
    networks = resources.enter_context(Networks(namespaces, layout, folder))
    wiring = PrivateWiring(Addresses(layout, ports, has_fronts=False), exchange, networks, clock)
    resources.callback(wiring.close)
    try:
        wiring.connect_all()
    except OSError as error:
        raise testbed_failure(f"the processes' networks cannot be joined: {error}") from error
    return wiring
