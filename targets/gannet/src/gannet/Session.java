package gannet;

import java.io.IOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.KeeperException.ConnectionLossException;
import org.apache.zookeeper.KeeperException.SessionExpiredException;
import org.apache.zookeeper.KeeperException.SessionMovedException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooKeeper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One session with ZooKeeper. It outlives its connections: the client moves to another member of
 * the ensemble when it loses one. It ends when the ensemble has not heard of it for the time-out.
 */
final class Session {
    private static final Logger LOG = LoggerFactory.getLogger(Session.class);

    /** The default of Hadoop's failover controller. Kafka's is 18 s, and Curator's 60 s. */
    private static final int TIMEOUT_MS = 10_000;

    interface Call<T> {
        T on(ZooKeeper zooKeeper) throws KeeperException, InterruptedException;
    }

    private final ZooKeeper zooKeeper;
    private KeeperState state = KeeperState.Disconnected;
    private Runnable onReconnect = () -> {};

    Session(String addresses) throws IOException {
        zooKeeper = new ZooKeeper(addresses, TIMEOUT_MS, this::stateChanged);
    }

    long id() {
        return zooKeeper.getSessionId();
    }

    synchronized void onReconnect(Runnable listener) {
        onReconnect = listener;
    }

    /** If this throws ConnectionLossException, the call may or may not have taken effect. */
    <T> T once(Call<T> call) throws KeeperException, InterruptedException {
        try {
            return call.on(zooKeeper);
        } catch (SessionMovedException moved) {
            throw new ConnectionLossException();
        }
    }

    /** Repeats a call until it is answered, so the call must be one that can be made twice. */
    <T> T retrying(Call<T> call) throws KeeperException, InterruptedException {
        while (true) {
            awaitConnection();
            try {
                return once(call);
            } catch (ConnectionLossException lost) {
                LOG.info("a call was cut short, and will be made again");
            }
        }
    }

    /** Waits until our member of the ensemble has applied all that its leader has committed. */
    void catchUp() throws KeeperException, InterruptedException {
        retrying(client -> {
            BlockingQueue<Code> answer = new ArrayBlockingQueue<>(1);
            client.sync("/", (code, path, context) -> answer.add(Code.get(code)), null);
            Code code = answer.take();
            if (code != Code.OK) {
                throw KeeperException.create(code);
            }
            return null;
        });
    }

    /**
     * Ends a session that has lost one of its ephemeral nodes, since it may have lost others too.
     * ZooKeeper promises that this never happens, but its members have been seen to disagree.
     */
    void abandon() throws InterruptedException {
        synchronized (this) {
            if (hasExpired()) {
                return;
            }
            LOG.warn("one of our nodes is missing, so we give the session up");
            state = KeeperState.Expired;
            notifyAll();
        }
        zooKeeper.close();
    }

    synchronized void awaitConnection() throws SessionExpiredException, InterruptedException {
        while (state == KeeperState.Disconnected) {
            wait();
        }
        if (hasExpired()) {
            throw new SessionExpiredException();
        }
    }

    synchronized void awaitExpiry() throws InterruptedException {
        while (!hasExpired()) {
            wait();
        }
    }

    synchronized boolean hasExpired() {
        return state == KeeperState.Expired;
    }

    private synchronized void stateChanged(WatchedEvent event) {
        if (hasExpired()) {
            return;
        }
        switch (event.getState()) {
            case SyncConnected -> {
                LOG.info("connected to the ensemble");
                onReconnect.run();
            }
            case Disconnected -> LOG.warn("disconnected from the ensemble");
            case Expired -> LOG.warn("the session has expired");
            default -> {
                return;
            }
        }
        state = event.getState();
        notifyAll();
    }
}
