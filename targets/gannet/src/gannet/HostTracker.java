package gannet;

import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import gannet.Inventory.Host;
import gannet.Network.Sighting;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.BadVersionException;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.KeeperException.NodeExistsException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps track of where the hosts are. It is called on the switches' thread, and writes on its own.
 *
 * <p>An announcement can be lost, as in a failover, or be written after a newer one. So each master
 * keeps asking the hosts on its switches by ARP, and deletes those that stop answering. Every master
 * looks for a host that has no place on all of its own edge ports.
 */
final class HostTracker {
    private static final Logger LOG = LoggerFactory.getLogger(HostTracker.class);

    static final Duration PROBE_PERIOD = Duration.ofSeconds(3);
    private static final int MOST_UNANSWERED = 2;
    private static final long OUR_MAC = 0x0e00_0000_0001L;

    private record Probe(Host host, Place place) {}

    private final Worker writer = new Worker("hosts");
    private final Store store;
    private final Inventory inventory;
    private final Map<Host, Worker.Task> unwritten = new ConcurrentHashMap<>();
    private Map<Probe, Integer> unanswered = new HashMap<>();

    HostTracker(Store store, Inventory inventory) {
        this.store = store;
        this.inventory = inventory;
    }

    void heard(Network network, Switch sender, OpenFlow.Packet packet) {
        Place place = new Place(sender.dpid(), packet.inPort());
        Arp arp = Arp.parse(packet.frame()).orElse(null);
        Host host = arp == null ? null : inventory.hostWithMac(arp.senderMac()).orElse(null);
        if (host == null || !sender.isReady() || inventory.trunkPorts().contains(place)) {
            return;
        }
        unanswered.remove(new Probe(host, place));
        Sighting known = network.sightings().get(host.name());
        if (known == null || !known.place().equals(place)) {
            LOG.info("host {} is at {}", host.name(), place);
            writeLater(host, () -> record(host, place));
        }
        if (arp.operation() == Arp.REQUEST) {
            // Nothing is ever flooded, so we answer for the hosts of the asker's tenant.
            inventory.hostWithIp(arp.targetIp())
                    .filter(wanted -> wanted != host && wanted.tenant() == host.tenant())
                    .map(wanted -> new Arp(Arp.REPLY, wanted.mac(), wanted.ip(), host.mac(), host.ip()))
                    .ifPresent(reply -> sender.sendFrame(place.port(), reply));
        }
    }

    void probe(Network network, Map<Long, Switch> switches) {
        Map<Probe, Integer> stillUnanswered = new HashMap<>();
        for (Host host : inventory.hosts()) {
            Sighting seen = network.sightings().get(host.name());
            Switch edge = seen == null ? null : switches.get(seen.place().dpid());
            if (edge == null || !edge.isReady()) {
                continue;
            }
            Probe probe = new Probe(host, seen.place());
            int count = unanswered.getOrDefault(probe, 0);
            if (count >= MOST_UNANSWERED) {
                LOG.info("host {} does not answer at {}", host.name(), seen.place());
                writeLater(host, () -> forget(host, seen));
            }
            stillUnanswered.put(probe, count + 1);
            edge.sendFrame(seen.place().port(), probeFor(host));
        }
        unanswered = stillUnanswered;
        switches.values().forEach(each -> search(network, each));
    }

    /** Asks for the hosts that have no place, and for those on a switch that has no master. */
    void search(Network network, Switch edge) {
        if (!edge.isReady()) {
            return;
        }
        List<Integer> edgePorts = edge.livePorts().stream()
                .filter(port -> !inventory.trunkPorts().contains(new Place(edge.dpid(), port)))
                .toList();
        for (Host host : inventory.hosts()) {
            Sighting seen = network.sightings().get(host.name());
            boolean isMissing = seen == null || !network.livePorts().containsKey(seen.place().dpid());
            if (isMissing && !edgePorts.isEmpty()) {
                edge.sendFrame(edgePorts, probeFor(host));
            }
        }
    }

    /** While ZooKeeper is out of reach, only the latest write about each host is kept. */
    private void writeLater(Host host, Worker.Task write) {
        if (unwritten.put(host, write) == null) {
            writer.post(() -> unwritten.remove(host).run());
        }
    }

    private void record(Host host, Place place) throws KeeperException, InterruptedException {
        byte[] data = Store.bytes(place.toString());
        try {
            store.retrying(client -> client.setData(pathOf(host), data, -1));
        } catch (NoNodeException isNew) {
            try {
                store.retrying(client -> client.create(pathOf(host), data, OPEN_ACL_UNSAFE, PERSISTENT));
            } catch (NodeExistsException exists) {
                record(host, place);
            }
        }
    }

    private void forget(Host host, Sighting seen) throws KeeperException, InterruptedException {
        try {
            store.retrying(client -> {
                client.delete(pathOf(host), seen.version());
                return null;
            });
        } catch (BadVersionException | NoNodeException changed) {
            LOG.info("host {} has been found or forgotten meanwhile", host.name());
        }
    }

    /** Its sender has no IP address, so that it teaches hosts nothing (RFC 5227). */
    private static Arp probeFor(Host host) {
        return new Arp(Arp.REQUEST, OUR_MAC, 0, host.mac(), host.ip());
    }

    private static String pathOf(Host host) {
        return Store.HOSTS + "/" + host.name();
    }
}
