"""Where the hosts are. `hosts/NAME` in the store is written by the master that last saw the host.

An announcement can be lost, as in a failover, or be written after a newer one. So each master
keeps asking the hosts on its switches by ARP, and deletes those that stop answering. Every master
looks for a host that has no place on all of its own edge ports.
"""

from collections import Counter

from os_ken.lib.packet import arp, ethernet, packet
from os_ken.lib.packet.ether_types import ETH_TYPE_ARP

from osprey import etcd
from osprey.inventory import Place

_OUR_MAC = "0e:00:00:00:00:01"
_NO_ADDRESS = "0.0.0.0"  # as the sender of a probe, so that it teaches hosts nothing (RFC 5227)
_MOST_UNANSWERED = 2


class HostTracker:
    def __init__(self, inventory, session, mastership):
        self._inventory = inventory
        self._session = session
        self._mastership = mastership
        self._unwritten = {}  # by host: the switch and the place where it was last seen
        self._unanswered = Counter()  # by host and place

    def places(self):
        records = {host: self._session.records.get(_key(host)) for host in self._inventory.hosts}
        return {host: Place(*record.value) for host, record in records.items() if record}

    def on_frame(self, switch, port, frame):
        heard = packet.Packet(frame).get_protocol(arp.arp)
        host = heard and self._inventory.host_by_mac.get(heard.src_mac)
        place = Place(switch.dpid, port)
        if not host or place in self._inventory.trunk_ports:
            return
        self._unanswered.pop((host, place), None)
        self._unwritten[host] = (switch, place)
        self.write_sightings()

        # Nothing is ever flooded, so we answer for the hosts of the asker's tenant.
        wanted = self._inventory.host_by_ip.get(heard.dst_ip)
        is_neighbour = wanted and wanted != host and wanted.tenant == host.tenant
        if heard.opcode == arp.ARP_REQUEST and is_neighbour:
            switch.send_frame([port], _arp_frame(arp.ARP_REPLY, wanted.mac, wanted.ip, host))

    def write_sightings(self):
        for host, (switch, place) in list(self._unwritten.items()):
            key = _key(host)
            if not self._session.can_write(key):
                continue
            del self._unwritten[host]
            known = self._session.records.get(key)
            if switch.is_master and not (known and Place(*known.value) == place):
                fence = self._mastership.fence(switch)
                self._session.write(key, fence, etcd.put(key, place), expected=list(place))

    def probe(self, switches):
        places = self.places()
        unanswered = Counter()
        for host, place in places.items():
            switch = switches.get(place.dpid)
            if switch and switch.is_ready:
                unanswered[host, place] = self._unanswered[host, place] + 1
                if unanswered[host, place] > _MOST_UNANSWERED:
                    self._forget(host)
                switch.send_frame([place.port], _probe_frame(host))
        self._unanswered = unanswered
        self.search(switches.values())

    def search(self, switches):
        places = self.places()
        probes = [
            _probe_frame(host)
            for host in self._inventory.hosts
            if host not in places or not self._mastership.has_master(places[host].dpid)
        ]
        for switch in switches:
            if switch.is_ready and (edge_ports := self._edge_ports(switch)):
                for probe in probes:
                    switch.send_frame(edge_ports, probe)

    def _edge_ports(self, switch):
        ports = sorted(switch.up_ports or ())
        return [port for port in ports if (switch.dpid, port) not in self._inventory.trunk_ports]

    def _forget(self, host):
        record = self._session.records[_key(host)]
        if self._session.can_write(record.key):
            # Another master may just have found it.
            unchanged = etcd.modified_at(record.key, record.mod_revision)
            self._session.write(record.key, unchanged, etcd.delete(record.key))


def _key(host):
    return f"hosts/{host.name}"


def _probe_frame(host):
    return _arp_frame(arp.ARP_REQUEST, _OUR_MAC, _NO_ADDRESS, host)


def _arp_frame(opcode, from_mac, from_ip, to_host):
    frame = ethernet.ethernet(to_host.mac, from_mac, ETH_TYPE_ARP) / arp.arp_ip(
        opcode, from_mac, from_ip, to_host.mac, to_host.ip
    )
    frame.serialize()
    return bytes(frame.data)
