package gannet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This replica's copy of the ports, the hosts and the routes, kept by one persistent recursive
 * watch. A watch says only that a node has changed, so each such node is read again.
 */
final class Cache implements Store.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Cache.class);

    private final Worker worker = new Worker("cache");
    private final Bugs bugs;
    private final List<Consumer<Network>> listeners;
    private final Map<String, Network.Node> nodes = new HashMap<>();
    private final Set<String> changedPaths = ConcurrentHashMap.newKeySet();
    private Session session;

    Cache(Bugs bugs, List<Consumer<Network>> listeners) {
        this.bugs = bugs;
        this.listeners = listeners;
    }

    @Override
    public void sessionBegan(Session began) {
        began.onReconnect(() -> worker.post(this::reconnected));
        worker.post(() -> {
            session = began;
            // The watch comes first, so that nothing can change unseen after it has been read.
            session.retrying(client -> {
                client.addWatch(Store.NETWORK, this::watched, AddWatchMode.PERSISTENT_RECURSIVE);
                return null;
            });
            readAll();
        });
    }

    /** The client sets a persistent watch again, but is not told what it has missed meanwhile. */
    private void reconnected() throws KeeperException, InterruptedException {
        if (bugs.has(Bug.WATCH_GAP)) {
            bugs.firedWhereBehind(Bug.WATCH_GAP, nodes);
        } else if (session != null) {
            readAll();
        }
    }

    private void watched(WatchedEvent event) {
        switch (event.getType()) {
            case NodeCreated, NodeDataChanged, NodeDeleted -> {
                changedPaths.add(event.getPath());
                worker.post(this::readChanged);
            }
            default -> {}
        }
    }

    private void readChanged() throws KeeperException, InterruptedException {
        if (changedPaths.isEmpty()) {
            return;
        }
        for (String path : List.copyOf(changedPaths)) {
            changedPaths.remove(path);
            readIfPresent(path);
        }
        announce();
    }

    private void readAll() throws KeeperException, InterruptedException {
        for (String folder : List.of(Store.PORTS, Store.HOSTS, Store.ROUTES)) {
            List<String> names = session.retrying(client -> client.getChildren(folder, false));
            List<String> paths = names.stream().map(name -> folder + "/" + name).toList();
            for (String known : List.copyOf(nodes.keySet())) {
                if (known.startsWith(folder) && !paths.contains(known)) {
                    replace(known, null);
                }
            }
            for (String path : paths) {
                readListed(path);
            }
        }
        LOG.info("read the network: {} nodes", nodes.size());
        announce();
    }

    private void readListed(String path) throws KeeperException, InterruptedException {
        try {
            read(path);
        } catch (NoNodeException gone) {
            if (bugs.has(Bug.LISTED_THEN_GONE)) {
                bugs.fired(Bug.LISTED_THEN_GONE, path);
                throw gone;
            }
            replace(path, null);
        }
    }

    private void readIfPresent(String path) throws KeeperException, InterruptedException {
        try {
            read(path);
        } catch (NoNodeException gone) {
            replace(path, null);
        }
    }

    private void read(String path) throws KeeperException, InterruptedException {
        Stat stat = new Stat();
        String text = Store.text(session.retrying(client -> client.getData(path, false, stat)));
        Network.Node known = nodes.get(path);
        Network.Node found = new Network.Node(text, stat.getVersion(), stat.getMzxid());
        if (known == null || differ(known, found)) {
            replace(path, found);
        } else if (!known.text().equals(text)) {
            bugs.mended(Bug.WATCH_GAP, path);
            bugs.fired(Bug.REBORN_NODE, path);
        }
    }

    private boolean differ(Network.Node known, Network.Node found) {
        if (bugs.has(Bug.REBORN_NODE)) {
            return known.version() != found.version();
        }
        // Versions start from 0 again when a node is deleted and created anew. Zxids never repeat.
        return known.zxid() != found.zxid();
    }

    private void replace(String path, Network.Node node) {
        if (node == null) {
            nodes.remove(path);
        } else {
            nodes.put(path, node);
            bugs.sawNode(Bug.WATCH_GAP, path, node);
        }
        bugs.mended(Bug.WATCH_GAP, path);
        bugs.mended(Bug.REBORN_NODE, path);
    }

    private void announce() {
        Network network = Network.of(nodes);
        listeners.forEach(listener -> listener.accept(network));
    }
}
