package gannet;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** Builds and reads the few messages of OpenFlow 1.3 that we use. Offsets are the specification's. */
final class OpenFlow {
    static final int HEADER_BYTES = 8;

    // Types of message.
    static final int HELLO = 0;
    static final int ERROR = 1;
    static final int ECHO_REQUEST = 2;
    static final int ECHO_REPLY = 3;
    static final int FEATURES_REQUEST = 5;
    static final int FEATURES_REPLY = 6;
    static final int PACKET_IN = 10;
    static final int PORT_STATUS = 12;
    static final int PACKET_OUT = 13;
    static final int FLOW_MOD = 14;
    static final int MULTIPART_REQUEST = 18;
    static final int MULTIPART_REPLY = 19;
    static final int ROLE_REQUEST = 24;
    static final int ROLE_REPLY = 25;

    static final int ROLE_NO_CHANGE = 0;
    static final int ROLE_MASTER = 2;
    static final int ROLE_SLAVE = 3;

    static final int MULTIPART_FLOW = 1;
    static final int MULTIPART_PORT_DESC = 13;

    static final int PORT_CONTROLLER = 0xfffffffd;

    private static final byte VERSION = 4;
    private static final int ANY = 0xffffffff; // as a port or a group; as a buffer, it means none
    private static final int ALL_TABLES = 0xff;
    private static final int FLOW_ADD = 0;
    private static final int FLOW_DELETE = 3;
    private static final int ERROR_ROLE_REQUEST_FAILED = 11;
    private static final int PORT_DELETED = 1;
    private static final int PORT_BYTES = 64;
    private static final int OUTPUT_BYTES = 16;

    record Port(int number, boolean isLive) {}

    record Role(int role, long generation) {}

    record Packet(int inPort, byte[] frame) {}

    private OpenFlow() {}

    // To the switch

    static ByteBuffer message(int type, int xid, byte[] body) {
        int length = HEADER_BYTES + body.length;
        ByteBuffer message = ByteBuffer.allocate(length).put(VERSION).put((byte) type);
        return message.putShort((short) length).putInt(xid).put(body).flip();
    }

    static byte[] roleRequest(int role, long generation) {
        return ByteBuffer.allocate(16).putInt(role).putInt(0).putLong(generation).array();
    }

    static byte[] portDescRequest() {
        return ByteBuffer.allocate(8).putShort((short) MULTIPART_PORT_DESC).array();
    }

    static byte[] flowStatsRequest() {
        ByteBuffer body = ByteBuffer.allocate(48).putShort((short) MULTIPART_FLOW);
        body.put(8, (byte) ALL_TABLES).putInt(12, ANY).putInt(16, ANY);
        return body.put(40, match(new byte[0])).array();
    }

    static byte[] addFlow(Flow flow) {
        return flowMod(FLOW_ADD, flow.cookie(), flow.table(), flow.priority(),
                match(flow.fields()), flow.instructions());
    }

    static byte[] deleteFlow(long cookie) {
        return flowMod(FLOW_DELETE, cookie, ALL_TABLES, 0, match(new byte[0]), new byte[0]);
    }

    static byte[] packetOut(Collection<Integer> ports, byte[] frame) {
        int actionBytes = OUTPUT_BYTES * ports.size();
        ByteBuffer body = ByteBuffer.allocate(16 + actionBytes + frame.length);
        body.putInt(ANY).putInt(PORT_CONTROLLER).putShort((short) actionBytes).position(16);
        ports.forEach(port -> body.put(outputAction(port)));
        return body.put(frame).array();
    }

    static byte[] outputAction(int port) {
        ByteBuffer action = ByteBuffer.allocate(OUTPUT_BYTES).putShort(2, (short) OUTPUT_BYTES);
        return action.putInt(4, port).putShort(8, (short) 0xffff).array(); // send the whole frame
    }

    private static byte[] flowMod(
            int command, long cookie, int table, int priority, byte[] match, byte[] instructions) {
        ByteBuffer body = ByteBuffer.allocate(40 + match.length + instructions.length);
        body.putLong(cookie).putLong(-1).put((byte) table).put((byte) command);
        body.putInt(0); // no time-outs
        body.putShort((short) priority).putInt(ANY).putInt(ANY).putInt(ANY);
        body.putInt(0); // no flags
        return body.put(match).put(instructions).array();
    }

    private static byte[] match(byte[] fields) {
        int length = 4 + fields.length;
        ByteBuffer match = ByteBuffer.allocate(padded(length));
        return match.putShort((short) 1).putShort((short) length).put(fields).array();
    }

    private static int padded(int length) {
        return (length + 7) / 8 * 8;
    }

    // From the switch

    static int typeOf(ByteBuffer message) {
        return message.get(1);
    }

    static int xidOf(ByteBuffer message) {
        return message.getInt(4);
    }

    static byte[] bodyOf(ByteBuffer message) {
        return Arrays.copyOfRange(message.array(), HEADER_BYTES, message.limit());
    }

    static long dpidOf(ByteBuffer featuresReply) {
        return featuresReply.getLong(8);
    }

    static boolean isRoleRefused(ByteBuffer error) {
        return error.getShort(8) == ERROR_ROLE_REQUEST_FAILED;
    }

    static Role roleOf(ByteBuffer roleReply) {
        return new Role(roleReply.getInt(8), roleReply.getLong(16));
    }

    static int multipartTypeOf(ByteBuffer reply) {
        return reply.getShort(8);
    }

    static boolean isLastPart(ByteBuffer reply) {
        return (reply.getShort(10) & 1) == 0;
    }

    static List<Port> portsOf(ByteBuffer portDescReply) {
        List<Port> ports = new ArrayList<>();
        for (int offset = 16; offset < portDescReply.limit(); offset += PORT_BYTES) {
            ports.add(portAt(portDescReply, offset));
        }
        return ports;
    }

    static Port portOf(ByteBuffer portStatus) {
        Port port = portAt(portStatus, 16);
        return portStatus.get(8) == PORT_DELETED ? new Port(port.number(), false) : port;
    }

    static List<Long> cookiesOf(ByteBuffer flowStatsReply) {
        List<Long> cookies = new ArrayList<>();
        int offset = 16;
        while (offset < flowStatsReply.limit()) {
            cookies.add(flowStatsReply.getLong(offset + 24));
            offset += Short.toUnsignedInt(flowStatsReply.getShort(offset));
        }
        return cookies;
    }

    static Packet packetOf(ByteBuffer packetIn) {
        int matchBytes = packetIn.getShort(26);
        int inPort = 0;
        int offset = 28;
        while (offset < 24 + matchBytes) {
            if (packetIn.getInt(offset) == Flow.IN_PORT) {
                inPort = packetIn.getInt(offset + 4);
            }
            offset += 4 + Byte.toUnsignedInt(packetIn.get(offset + 3));
        }
        int frameOffset = 24 + padded(matchBytes) + 2;
        return new Packet(inPort, Arrays.copyOfRange(packetIn.array(), frameOffset, packetIn.limit()));
    }

    private static Port portAt(ByteBuffer message, int offset) {
        int number = message.getInt(offset);
        boolean hasLink = (message.getInt(offset + 36) & 1) == 0;
        // The reserved ports, such as LOCAL, have numbers that read as negative.
        return new Port(number, hasLink && number > 0);
    }
}
