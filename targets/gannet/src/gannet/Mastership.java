package gannet;

import static org.apache.zookeeper.CreateMode.EPHEMERAL;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.KeeperException.NodeExistsException;

/**
 * Queues for the leadership of the cluster, and for each switch that is connected to this replica.
 *
 * <p>A switch's master keeps its live ports in an ephemeral node. That node goes in the same
 * transaction as the master's place in the queue, whether the master leaves or its session expires.
 * So no master ever meets the node of the one before it.
 */
final class Mastership implements Store.Listener {
    /** To share the switches out, each has a preferred replica, and the others queue this late. */
    private static final Duration HEAD_START = Duration.ofMillis(500);

    /** One connection to a switch. These are called on the mastership thread. */
    interface Candidate {
        long dpid();

        void won(long term);

        void lost();
    }

    private static final class Claim {
        final Latch latch;
        long term;
        boolean hasPublishedPorts;

        Claim(Latch latch) {
            this.latch = latch;
        }
    }

    private final Worker worker = new Worker("mastership");
    private final LongPredicate isPreferred;
    private final Planner planner;
    private final Bugs bugs;
    private final Map<Long, Candidate> candidates = new HashMap<>();
    private final Map<Candidate, Claim> claims = new HashMap<>();
    private Session session;
    private Latch leaderLatch;

    Mastership(LongPredicate isPreferred, Planner planner, Bugs bugs) {
        this.isPreferred = isPreferred;
        this.planner = planner;
        this.bugs = bugs;
    }

    @Override
    public void sessionBegan(Session began) {
        worker.post(() -> {
            session = began;
            candidates.values().forEach(this::claimInTurn);
            leaderLatch = new Latch(session, worker, bugs, Store.LEADER_LATCH,
                    term -> planner.elected(began, leaderLatch.path()));
            leaderLatch.join();
        });
    }

    @Override
    public void sessionEnded() {
        planner.deposed();
        worker.post(() -> {
            session = null;
            claims.keySet().forEach(Candidate::lost);
            claims.clear();
            bugs.allMended(Bug.ORPHAN_NODE, Bug.VANISHED_PREDECESSOR, Bug.UNSENT_DELETE);
        });
    }

    void enter(Candidate candidate) {
        worker.post(() -> {
            candidates.put(candidate.dpid(), candidate);
            claimInTurn(candidate);
        });
    }

    void withdraw(Candidate candidate) {
        worker.post(() -> {
            candidates.remove(candidate.dpid(), candidate);
            Claim claim = claims.remove(candidate);
            if (claim != null) {
                claim.latch.leave(claim.hasPublishedPorts ? List.of(portsPath(candidate)) : List.of());
            }
        });
    }

    /** Does nothing if that term is over. */
    void publishPorts(Candidate candidate, long term, Set<Integer> livePorts) {
        byte[] data = Store.bytes(Network.formatPorts(livePorts));
        worker.post(() -> {
            Claim claim = claims.get(candidate);
            if (claim != null && claim.term == term) {
                writePorts(claim, portsPath(candidate), data);
            }
        });
    }

    private void writePorts(Claim claim, String path, byte[] data)
            throws KeeperException, InterruptedException {
        try {
            if (claim.hasPublishedPorts) {
                session.retrying(client -> client.setData(path, data, -1));
            } else {
                claim.hasPublishedPorts = true;
                session.retrying(client -> client.create(path, data, OPEN_ACL_UNSAFE, EPHEMERAL));
            }
        } catch (NodeExistsException harmless) {
            // Our first try got through.
        } catch (NoNodeException missing) {
            session.abandon();
        }
    }

    private void claimInTurn(Candidate candidate) {
        Duration delay = isPreferred.test(candidate.dpid()) ? Duration.ZERO : HEAD_START;
        worker.postAfter(delay, () -> claim(candidate));
    }

    private void claim(Candidate candidate) throws KeeperException, InterruptedException {
        boolean isConnected = candidates.get(candidate.dpid()) == candidate;
        if (session == null || !isConnected || claims.containsKey(candidate)) {
            return;
        }
        Latch latch = new Latch(session, worker, bugs, Store.switchLatch(candidate.dpid()), term -> {
            claims.get(candidate).term = term;
            candidate.won(term);
        });
        claims.put(candidate, new Claim(latch));
        latch.join();
    }

    private static String portsPath(Candidate candidate) {
        return Store.PORTS + "/" + candidate.dpid();
    }
}
