package gannet;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** An ARP message in an untagged Ethernet frame. */
record Arp(int operation, long senderMac, int senderIp, long targetMac, int targetIp) {
    static final short ETH_TYPE = 0x0806;
    static final int REQUEST = 1;
    static final int REPLY = 2;

    private static final int SHORTEST_FRAME_BYTES = 60;
    private static final int MESSAGE_END = 42;

    static Optional<Arp> parse(byte[] bytes) {
        ByteBuffer frame = ByteBuffer.wrap(bytes);
        if (bytes.length < MESSAGE_END || frame.getShort(12) != ETH_TYPE) {
            return Optional.empty();
        }
        return Optional.of(new Arp(
                frame.getShort(20), macAt(frame, 22), frame.getInt(28), macAt(frame, 32), frame.getInt(38)));
    }

    /** Addressed to the target alone, since we never broadcast. */
    byte[] frame() {
        ByteBuffer frame = ByteBuffer.allocate(SHORTEST_FRAME_BYTES);
        frame.put(macBytes(targetMac)).put(macBytes(senderMac)).putShort(ETH_TYPE);
        frame.putShort((short) 1).putShort((short) 0x0800).put((byte) 6).put((byte) 4); // IPv4 on Ethernet
        frame.putShort((short) operation);
        frame.put(macBytes(senderMac)).putInt(senderIp).put(macBytes(targetMac)).putInt(targetIp);
        return frame.array();
    }

    static byte[] macBytes(long mac) {
        return Arrays.copyOfRange(ByteBuffer.allocate(Long.BYTES).putLong(mac).array(), 2, Long.BYTES);
    }

    private static long macAt(ByteBuffer frame, int offset) {
        return frame.getLong(offset) >>> Short.SIZE;
    }
}
