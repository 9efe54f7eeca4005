package gannet;

import gannet.Inventory.Cable;
import gannet.Inventory.Host;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.Op;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works out a shortest-path tree for each host, while this replica leads the cluster.
 *
 * <p>Only the leader writes routes. So it reads them once when it is elected, and from then on
 * remembers what it has written, and writes only what differs.
 */
final class Planner {
    private static final Logger LOG = LoggerFactory.getLogger(Planner.class);

    /** News comes in bursts, as when a switch fails, so it is gathered for this long. */
    private static final Duration BATCH = Duration.ofMillis(50);

    /** One spell as the leader. {@code written} has the text of each route, by its path. */
    private record Term(Session session, String latchPath, Map<String, String> written) {}

    private final Worker worker = new Worker("planner");
    private final Store store;
    private final Inventory inventory;
    private final Bugs bugs;
    private final AtomicBoolean isPlanDue = new AtomicBoolean();
    private volatile Network network;
    private volatile Term term;

    Planner(Store store, Inventory inventory, Bugs bugs) {
        this.store = store;
        this.inventory = inventory;
        this.bugs = bugs;
    }

    void elected(Session session, String latchPath) {
        worker.post(() -> {
            Map<String, String> written = new HashMap<>();
            for (Host host : inventory.hosts()) {
                byte[] route = session.retrying(client -> client.getData(pathOf(host), false, null));
                written.put(pathOf(host), Store.text(route));
            }
            LOG.info("leading the cluster");
            bugs.mendedForAllReplicas(Bug.ZOMBIE_WRITE);
            term = new Term(session, latchPath, written);
            plan();
        });
    }

    void deposed() {
        term = null;
    }

    void networkChanged(Network changed) {
        network = changed;
        if (term != null && !isPlanDue.getAndSet(true)) {
            worker.postAfter(BATCH, () -> {
                isPlanDue.set(false);
                plan();
            });
        }
    }

    private void plan() throws KeeperException, InterruptedException {
        Term ours = term;
        Network known = network;
        if (ours == null || known == null) {
            return;
        }
        Map<Long, List<Place>> farEnds = farEndsOfLiveCables(known);
        Map<String, String> changes = new HashMap<>();
        for (Host host : inventory.hosts()) {
            Network.Sighting seen = known.sightings().get(host.name());
            String route = seen == null ? "" : Network.formatRoute(tree(farEnds, host, seen.place()));
            if (!route.equals(ours.written().get(pathOf(host)))) {
                changes.put(pathOf(host), route);
            }
        }
        if (!changes.isEmpty()) {
            write(ours, changes);
        }
    }

    private void write(Term ours, Map<String, String> changes)
            throws KeeperException, InterruptedException {
        List<Op> transaction = new ArrayList<>();
        if (!bugs.has(Bug.ZOMBIE_WRITE)) {
            // The write may be repeated in a later session, when another replica leads.
            transaction.add(Op.check(ours.latchPath(), -1));
        }
        changes.forEach((path, route) -> transaction.add(Op.setData(path, Store.bytes(route), -1)));
        LOG.info("writing {} routes", changes.size());
        long writingSession;
        try {
            writingSession = store.retrying(client -> {
                client.multi(transaction);
                return client.getSessionId();
            });
        } catch (NoNodeException fenced) {
            LOG.warn("the routes were refused, since we no longer lead");
            term = null;
            ours.session().abandon();
            return;
        }
        ours.written().putAll(changes);
        if (writingSession != ours.session().id()) {
            bugs.fired(Bug.ZOMBIE_WRITE, Store.ROUTES);
        }
    }

    private Map<Long, List<Place>> farEndsOfLiveCables(Network known) {
        Map<Long, List<Place>> farEnds = new HashMap<>();
        inventory.switches().forEach(dpid -> farEnds.put(dpid, new ArrayList<>()));
        for (Cable cable : inventory.cables()) {
            if (!known.isReportedDown(cable.oneEnd()) && !known.isReportedDown(cable.otherEnd())) {
                farEnds.get(cable.oneEnd().dpid()).add(cable.otherEnd());
                farEnds.get(cable.otherEnd().dpid()).add(cable.oneEnd());
            }
        }
        return farEnds;
    }

    /** Each switch's port towards the host. Its address chooses among equal paths, to spread load. */
    private static Map<Long, Integer> tree(Map<Long, List<Place>> farEnds, Host host, Place root) {
        Map<Long, Integer> towardsRoot = new HashMap<>(Map.of(root.dpid(), root.port()));
        Queue<Long> frontier = new ArrayDeque<>(List.of(root.dpid()));
        while (!frontier.isEmpty()) {
            List<Place> ends = new ArrayList<>(farEnds.get(frontier.remove()));
            Collections.rotate(ends, (int) (host.mac() & 0xff));
            for (Place end : ends) {
                if (towardsRoot.putIfAbsent(end.dpid(), end.port()) == null) {
                    frontier.add(end.dpid());
                }
            }
        }
        return towardsRoot;
    }

    private static String pathOf(Host host) {
        return Store.ROUTES + "/" + host.name();
    }
}
