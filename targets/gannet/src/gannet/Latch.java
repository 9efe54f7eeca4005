package gannet;

import static org.apache.zookeeper.CreateMode.EPHEMERAL_SEQUENTIAL;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.ConnectionLossException;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One place in a queue, by ZooKeeper's recipe for an election. Each contender creates an ephemeral
 * node with a sequence number, and watches the node just before its own:
 *
 * <pre>
 * latches/switch-7/5b1e...-0000000003   the first, so its owner is master of switch 7
 * latches/switch-7/c40a...-0000000004   watches 3
 * latches/switch-7/07f2...-0000000005   watches 4
 * </pre>
 *
 * The zxid that created the first node is its owner's term. Terms only rise, so they serve as
 * OpenFlow's generation ids. A latch lasts for one session, and is used by one thread.
 */
final class Latch implements Watcher {
    private static final Logger LOG = LoggerFactory.getLogger(Latch.class);

    private final Session session;
    private final Worker worker;
    private final Bugs bugs;
    private final String queue;
    private final LongConsumer onWin;
    private final String prefix = UUID.randomUUID() + "-";
    private String ourName;
    private boolean isWaiting;

    /** {@code onWin} is given the term. */
    Latch(Session session, Worker worker, Bugs bugs, String queue, LongConsumer onWin) {
        this.session = session;
        this.worker = worker;
        this.bugs = bugs;
        this.queue = queue;
        this.onWin = onWin;
    }

    String path() {
        return queue + "/" + ourName;
    }

    void join() throws KeeperException, InterruptedException {
        ourName = createNode();
        isWaiting = true;
        checkPlace();
    }

    /** Gives up our place, and in the same transaction deletes the nodes that went with it. */
    void leave(List<String> belongings) throws KeeperException, InterruptedException {
        isWaiting = false;
        bugs.mended(Bug.VANISHED_PREDECESSOR, queue);
        List<Op> deletions = new ArrayList<>(List.of(Op.delete(path(), -1)));
        belongings.forEach(path -> deletions.add(Op.delete(path, -1)));
        try {
            if (bugs.has(Bug.UNSENT_DELETE)) {
                session.once(client -> client.multi(deletions));
            } else {
                session.retrying(client -> client.multi(deletions));
            }
        } catch (NoNodeException gone) {
            LOG.info("our node in {} was gone already", queue);
        } catch (ConnectionLossException lost) {
            LOG.warn("could not delete our node in {}, but it is ephemeral", queue);
            bugs.abandoned(ourName);
        }
    }

    @Override
    public void process(WatchedEvent event) {
        if (event.getType() != Event.EventType.None) {
            worker.post(this::checkPlace);
        }
    }

    private String createNode() throws KeeperException, InterruptedException {
        while (true) {
            session.awaitConnection();
            try {
                return Store.nameOf(session.once(client -> client.create(
                        queue + "/" + prefix, new byte[0], OPEN_ACL_UNSAFE, EPHEMERAL_SEQUENTIAL)));
            } catch (ConnectionLossException lost) {
                LOG.info("lost the connection while joining {}", queue);
            }
            if (!bugs.has(Bug.ORPHAN_NODE)) {
                // The node may have been created all the same. Our prefix tells it from the others.
                session.catchUp();
                Optional<String> created = contenders().stream().filter(this::isOurs).findFirst();
                if (created.isPresent()) {
                    return created.get();
                }
            }
        }
    }

    private void checkPlace() throws KeeperException, InterruptedException {
        while (isWaiting) {
            List<String> contenders = contenders();
            noteStrayNodes(contenders);
            int place = contenders.indexOf(ourName);
            if (place <= 0) {
                takeTurn();
                return;
            }
            String predecessor = queue + "/" + contenders.get(place - 1);
            if (session.retrying(client -> client.exists(predecessor, this)) != null) {
                return;
            }
            // It has gone since we listed it, so that watch will never fire.
            if (bugs.has(Bug.VANISHED_PREDECESSOR)) {
                bugs.fired(Bug.VANISHED_PREDECESSOR, queue);
                return;
            }
        }
    }

    private void takeTurn() throws KeeperException, InterruptedException {
        isWaiting = false;
        Stat ours = session.retrying(client -> client.exists(path(), false));
        if (ours == null) {
            session.abandon();
        } else {
            onWin.accept(ours.getCzxid());
        }
    }

    private List<String> contenders() throws KeeperException, InterruptedException {
        return session.retrying(client -> client.getChildren(queue, false)).stream()
                .sorted(Comparator.comparing(name -> name.substring(name.lastIndexOf('-'))))
                .toList();
    }

    private void noteStrayNodes(List<String> contenders) {
        if (contenders.stream().filter(this::isOurs).count() > 1) {
            bugs.fired(Bug.ORPHAN_NODE, queue);
        }
        if (contenders.stream().anyMatch(bugs::wasAbandoned)) {
            bugs.fired(Bug.UNSENT_DELETE, queue);
        }
    }

    private boolean isOurs(String name) {
        return name.startsWith(prefix);
    }
}
