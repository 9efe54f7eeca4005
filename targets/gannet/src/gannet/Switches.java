package gannet;

import gannet.Inventory.Host;
import gannet.OpenFlowServer.Connection;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that talks OpenFlow. It never waits for ZooKeeper: other threads do that for it. */
final class Switches implements OpenFlowServer.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Switches.class);

    private static final Duration LONGEST_HANDSHAKE = Duration.ofSeconds(10);
    private static final Duration TICK = Duration.ofSeconds(1);

    private final Worker worker = new Worker("switches");
    private final Inventory inventory;
    private final Mastership mastership;
    private final HostTracker hosts;
    private final Set<Connection> shakingHands = new HashSet<>();
    private final Map<Connection, Switch> byConnection = new HashMap<>();
    private final Map<Long, Switch> byDpid = new HashMap<>();
    private Network network; // once the store has been read

    Switches(Inventory inventory, Mastership mastership, HostTracker hosts) {
        this.inventory = inventory;
        this.mastership = mastership;
        this.hosts = hosts;
        worker.repeat(TICK, () -> byDpid.values().forEach(Switch::auditIfDue));
        worker.repeat(HostTracker.PROBE_PERIOD, () -> {
            if (network != null) {
                hosts.probe(network, byDpid);
            }
        });
    }

    void networkChanged(Network changed) {
        worker.post(() -> {
            boolean isFirst = network == null;
            network = changed;
            for (Switch each : byDpid.values()) {
                program(each);
                if (isFirst) {
                    hosts.search(network, each);
                }
            }
        });
    }

    @Override
    public void opened(Connection connection) {
        worker.post(() -> {
            shakingHands.add(connection);
            connection.send(OpenFlow.message(OpenFlow.HELLO, 0, new byte[0]));
            connection.send(OpenFlow.message(OpenFlow.FEATURES_REQUEST, 0, new byte[0]));
        });
        worker.postAfter(LONGEST_HANDSHAKE, () -> {
            if (shakingHands.contains(connection)) {
                connection.close(); // and the switch dials again
            }
        });
    }

    @Override
    public void received(Connection connection, ByteBuffer message) {
        worker.post(() -> {
            int type = OpenFlow.typeOf(message);
            if (type == OpenFlow.ECHO_REQUEST) {
                byte[] body = OpenFlow.bodyOf(message);
                connection.send(OpenFlow.message(OpenFlow.ECHO_REPLY, OpenFlow.xidOf(message), body));
            } else if (type == OpenFlow.FEATURES_REPLY && shakingHands.remove(connection)) {
                connect(OpenFlow.dpidOf(message), connection);
            } else if (byConnection.containsKey(connection)) {
                handle(byConnection.get(connection), message);
            }
        });
    }

    @Override
    public void closed(Connection connection) {
        worker.post(() -> disconnect(connection));
    }

    private void connect(long dpid, Connection connection) {
        if (!inventory.switches().contains(dpid)) {
            LOG.warn("switch {} is not in the inventory", dpid);
            connection.close();
            return;
        }
        // The end of a switch's old connection may be noticed after the start of its new one.
        Switch old = byDpid.get(dpid);
        if (old != null) {
            old.connection().close();
            disconnect(old.connection());
        }
        LOG.info("switch {} connected", dpid);
        Switch connected = new Switch(dpid, connection, worker, mastership);
        byConnection.put(connection, connected);
        byDpid.put(dpid, connected);
        connected.standBy();
        mastership.enter(connected);
    }

    private void disconnect(Connection connection) {
        shakingHands.remove(connection);
        Switch gone = byConnection.remove(connection);
        if (gone != null) {
            LOG.info("switch {} disconnected", gone.dpid());
            byDpid.remove(gone.dpid());
            mastership.withdraw(gone);
        }
    }

    private void handle(Switch sender, ByteBuffer message) {
        switch (OpenFlow.typeOf(message)) {
            case OpenFlow.ROLE_REPLY -> sender.roleReplied(OpenFlow.roleOf(message));
            case OpenFlow.PORT_STATUS -> sender.portChanged(OpenFlow.portOf(message));
            case OpenFlow.MULTIPART_REPLY -> described(sender, message);
            case OpenFlow.PACKET_IN -> {
                if (network != null) {
                    hosts.heard(network, sender, OpenFlow.packetOf(message));
                }
            }
            case OpenFlow.ERROR -> {
                if (OpenFlow.isRoleRefused(message)) {
                    sender.roleRefused();
                }
            }
            default -> {}
        }
    }

    private void described(Switch sender, ByteBuffer reply) {
        boolean wasReady = sender.isReady();
        if (OpenFlow.multipartTypeOf(reply) == OpenFlow.MULTIPART_PORT_DESC) {
            sender.portsDescribed(reply);
        } else {
            sender.flowsDescribed(reply);
        }
        if (network != null) {
            program(sender);
            if (!wasReady) {
                hosts.search(network, sender);
            }
        }
    }

    private void program(Switch target) {
        if (!target.isReady()) {
            return;
        }
        List<Flow> flows = new ArrayList<>(List.of(Flow.arpToController()));
        for (Host host : inventory.hosts()) {
            flows.add(Flow.admitting(host));
            Integer port = network.routes().get(host.name()).get(target.dpid());
            if (port != null) {
                flows.add(Flow.forwarding(host, port));
            }
        }
        Map<Long, Flow> byCookie = new LinkedHashMap<>();
        flows.forEach(flow -> byCookie.put(flow.cookie(), flow));
        target.program(byCookie);
    }
}
