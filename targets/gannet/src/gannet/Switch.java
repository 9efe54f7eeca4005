package gannet;

import gannet.OpenFlowServer.Connection;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One switch's connection to this replica: its role, its ports and its flow tables.
 *
 * <p>Taking a switch over has three steps. Ask for the master role. Once that is granted, read its
 * ports and its tables. Once the tables are known, send what differs. An audit repeats all three,
 * and so mends whatever was lost on the way.
 */
final class Switch implements Mastership.Candidate {
    private static final Logger LOG = LoggerFactory.getLogger(Switch.class);

    private static final Duration AUDIT_PERIOD = Duration.ofSeconds(5);
    private static final Duration AUDIT_AFTER_WRITE = Duration.ofSeconds(1);
    private static final int NO_XID = 0;

    private final long dpid;
    private final Connection connection;
    private final Worker worker;
    private final Mastership mastership;

    private Long term; // while the store says that the switch is ours
    private boolean isMaster; // the switch has said so too
    private Set<Integer> livePorts; // once they have been read in this term
    private Set<Long> installedCookies; // likewise
    private long auditDueNs;
    private int lastXid;
    private int flowReadingXid;
    private Set<Integer> portsRead = new TreeSet<>();
    private Set<Long> cookiesRead = new HashSet<>();

    Switch(long dpid, Connection connection, Worker worker, Mastership mastership) {
        this.dpid = dpid;
        this.connection = connection;
        this.worker = worker;
        this.mastership = mastership;
    }

    @Override
    public long dpid() {
        return dpid;
    }

    @Override
    public void won(long newTerm) {
        worker.post(() -> {
            term = newTerm;
            audit();
        });
    }

    @Override
    public void lost() {
        worker.post(this::standBy);
    }

    Connection connection() {
        return connection;
    }

    boolean isReady() {
        return isMaster && livePorts != null && installedCookies != null;
    }

    Set<Integer> livePorts() {
        return livePorts;
    }

    /** A request for the slave role needs the switch's generation id, so we first ask for that. */
    void standBy() {
        term = null;
        forgetSwitchState();
        send(OpenFlow.ROLE_REQUEST, OpenFlow.roleRequest(OpenFlow.ROLE_NO_CHANGE, 0));
    }

    void auditIfDue() {
        if (term != null && System.nanoTime() - auditDueNs >= 0) {
            audit();
        }
    }

    void roleReplied(OpenFlow.Role reply) {
        if (term == null) {
            if (reply.role() != OpenFlow.ROLE_SLAVE) {
                send(OpenFlow.ROLE_REQUEST, OpenFlow.roleRequest(OpenFlow.ROLE_SLAVE, reply.generation()));
            }
        } else if (reply.role() == OpenFlow.ROLE_MASTER && reply.generation() == term) {
            if (!isMaster) {
                LOG.info("master of switch {} in term {}", dpid, Long.toHexString(term));
                isMaster = true;
            }
            send(OpenFlow.MULTIPART_REQUEST, OpenFlow.portDescRequest());
            cookiesRead = new HashSet<>();
            flowReadingXid = send(OpenFlow.MULTIPART_REQUEST, OpenFlow.flowStatsRequest());
        }
    }

    /** The switch has seen a later term than the one that we named. */
    void roleRefused() {
        if (term == null) {
            standBy();
        } else {
            forgetSwitchState();
        }
    }

    void portsDescribed(ByteBuffer reply) {
        for (OpenFlow.Port port : OpenFlow.portsOf(reply)) {
            if (port.isLive()) {
                portsRead.add(port.number());
            }
        }
        if (OpenFlow.isLastPart(reply)) {
            if (isMaster) {
                setLivePorts(portsRead);
            }
            portsRead = new TreeSet<>();
        }
    }

    void portChanged(OpenFlow.Port port) {
        if (livePorts == null) {
            return; // the description that we will be sent is newer than this
        }
        LOG.info("port {}:{} is {}", dpid, port.number(), port.isLive() ? "up" : "down");
        Set<Integer> ports = new TreeSet<>(livePorts);
        if (port.isLive()) {
            ports.add(port.number());
        } else {
            ports.remove(port.number());
        }
        setLivePorts(ports);
    }

    void flowsDescribed(ByteBuffer reply) {
        if (OpenFlow.xidOf(reply) != flowReadingXid) {
            return;
        }
        cookiesRead.addAll(OpenFlow.cookiesOf(reply));
        if (OpenFlow.isLastPart(reply)) {
            installedCookies = cookiesRead;
            flowReadingXid = NO_XID;
        }
    }

    /** Adds before it deletes, so that a route that changes is never missing. */
    void program(Map<Long, Flow> wantedByCookie) {
        if (wantedByCookie.keySet().equals(installedCookies)) {
            return;
        }
        wantedByCookie.forEach((cookie, flow) -> {
            if (!installedCookies.contains(cookie)) {
                send(OpenFlow.FLOW_MOD, OpenFlow.addFlow(flow));
            }
        });
        for (long cookie : installedCookies) {
            if (!wantedByCookie.containsKey(cookie)) {
                send(OpenFlow.FLOW_MOD, OpenFlow.deleteFlow(cookie));
            }
        }
        installedCookies = Set.copyOf(wantedByCookie.keySet());
        flowReadingXid = NO_XID; // a reading that is on its way is out of date now
        auditDueNs = Math.min(auditDueNs, System.nanoTime() + AUDIT_AFTER_WRITE.toNanos());
    }

    void sendFrame(int port, Arp arp) {
        sendFrame(List.of(port), arp);
    }

    void sendFrame(Collection<Integer> ports, Arp arp) {
        send(OpenFlow.PACKET_OUT, OpenFlow.packetOut(ports, arp.frame()));
    }

    /** A switch does not tell a master that it has been deposed, so each audit asks again. */
    private void audit() {
        auditDueNs = System.nanoTime() + AUDIT_PERIOD.toNanos();
        send(OpenFlow.ROLE_REQUEST, OpenFlow.roleRequest(OpenFlow.ROLE_MASTER, term));
    }

    private void setLivePorts(Set<Integer> ports) {
        if (!ports.equals(livePorts)) {
            livePorts = ports;
            mastership.publishPorts(this, term, ports);
        }
    }

    private void forgetSwitchState() {
        if (isMaster) {
            LOG.info("released switch {}", dpid);
        }
        isMaster = false;
        livePorts = null;
        installedCookies = null;
        flowReadingXid = NO_XID;
    }

    private int send(int type, byte[] body) {
        lastXid++;
        connection.send(OpenFlow.message(type, lastXid, body));
        return lastXid;
    }
}
