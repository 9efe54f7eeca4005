package gannet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.NodeExistsException;
import org.apache.zookeeper.KeeperException.SessionExpiredException;
import org.apache.zookeeper.Op;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The layout of our nodes in ZooKeeper, and a new session whenever the last one has expired. */
final class Store {
    private static final Logger LOG = LoggerFactory.getLogger(Store.class);

    private static final String ROOT = "/gannet";
    private static final String LATCHES = ROOT + "/latches";
    static final String LEADER_LATCH = LATCHES + "/leader";
    static final String NETWORK = ROOT + "/network";
    static final String PORTS = NETWORK + "/ports";
    static final String HOSTS = NETWORK + "/hosts";
    static final String ROUTES = NETWORK + "/routes";

    interface Listener {
        void sessionBegan(Session session);

        default void sessionEnded() {}
    }

    private final String addresses;
    private final Inventory inventory;
    private Session current;

    Store(String addresses, Inventory inventory) {
        this.addresses = addresses;
        this.inventory = inventory;
    }

    static String switchLatch(long dpid) {
        return LATCHES + "/switch-" + dpid;
    }

    static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    static String text(byte[] bytes) {
        return new String(bytes, UTF_8);
    }

    /** Never returns. */
    void keepSessions(List<Listener> listeners)
            throws IOException, KeeperException, InterruptedException {
        while (true) {
            Session session = new Session(addresses);
            try {
                createLayout(session);
            } catch (SessionExpiredException expired) {
                continue;
            }
            LOG.info("joined the cluster in session {}", Long.toHexString(session.id()));
            setCurrent(session);
            listeners.forEach(listener -> listener.sessionBegan(session));
            session.awaitExpiry();
            LOG.warn("left the cluster");
            listeners.forEach(Listener::sessionEnded);
        }
    }

    /** Repeats a call until it is answered, in this session or in a later one. */
    <T> T retrying(Session.Call<T> call) throws KeeperException, InterruptedException {
        while (true) {
            Session session = awaitSession();
            try {
                return session.retrying(call);
            } catch (SessionExpiredException expired) {
                session.awaitExpiry();
            }
        }
    }

    private synchronized void setCurrent(Session session) {
        current = session;
        notifyAll();
    }

    private synchronized Session awaitSession() throws InterruptedException {
        while (current == null || current.hasExpired()) {
            wait();
        }
        return current;
    }

    private void createLayout(Session session) throws KeeperException, InterruptedException {
        if (session.retrying(client -> client.exists(ROOT, false)) != null) {
            return;
        }
        List<String> paths =
                new ArrayList<>(List.of(ROOT, LATCHES, LEADER_LATCH, NETWORK, PORTS, HOSTS, ROUTES));
        inventory.switches().forEach(dpid -> paths.add(switchLatch(dpid)));
        inventory.hosts().forEach(host -> paths.add(ROUTES + "/" + host.name()));
        List<Op> creations = paths.stream()
                .map(path -> Op.create(path, new byte[0], OPEN_ACL_UNSAFE, CreateMode.PERSISTENT))
                .toList();
        try {
            session.retrying(client -> client.multi(creations));
        } catch (NodeExistsException exists) {
            LOG.info("the layout has been created meanwhile");
        }
    }
}
