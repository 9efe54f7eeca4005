package gannet;

import gannet.Inventory.Host;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/**
 * One flow entry. Table 0 sends ARP to the controller, and marks every other frame with its
 * sender's tenant. Table 1 forwards by tenant and destination.
 */
record Flow(int table, int priority, byte[] fields, byte[] instructions) {
    // The headers of match fields.
    static final int IN_PORT = 0x80000004;
    private static final int METADATA = 0x80000408;
    private static final int ETH_DST = 0x80000606;
    private static final int ETH_SRC = 0x80000806;
    private static final int ETH_TYPE = 0x80000a02;

    // The headers of instructions: a type and a length.
    private static final int GOTO_TABLE = 0x0001_0008;
    private static final int WRITE_METADATA = 0x0002_0018;
    private static final int APPLY_ONE_OUTPUT = 0x0004_0018;

    private static final int ADMISSION_TABLE = 0;
    private static final int FORWARDING_TABLE = 1;

    static Flow arpToController() {
        byte[] fields = ByteBuffer.allocate(6).putInt(ETH_TYPE).putShort(Arp.ETH_TYPE).array();
        return new Flow(ADMISSION_TABLE, 200, fields, output(OpenFlow.PORT_CONTROLLER));
    }

    static Flow admitting(Host host) {
        byte[] fields = ByteBuffer.allocate(10).putInt(ETH_SRC).put(Arp.macBytes(host.mac())).array();
        ByteBuffer instructions = ByteBuffer.allocate(32);
        instructions.putInt(WRITE_METADATA).putInt(0).putLong(host.tenant()).putLong(-1);
        instructions.putInt(GOTO_TABLE).put((byte) FORWARDING_TABLE);
        return new Flow(ADMISSION_TABLE, 100, fields, instructions.array());
    }

    static Flow forwarding(Host host, int port) {
        ByteBuffer fields = ByteBuffer.allocate(22).putInt(METADATA).putLong(host.tenant());
        fields.putInt(ETH_DST).put(Arp.macBytes(host.mac()));
        return new Flow(FORWARDING_TABLE, 100, fields.array(), output(port));
    }

    /** Names the entry by its contents, so that a table can be audited by its cookies alone. */
    long cookie() {
        return checksum(fields) << Integer.SIZE | checksum(instructions);
    }

    private static byte[] output(int port) {
        ByteBuffer instruction = ByteBuffer.allocate(24).putInt(APPLY_ONE_OUTPUT).putInt(0);
        return instruction.put(OpenFlow.outputAction(port)).array();
    }

    private static long checksum(byte[] bytes) {
        CRC32 checksum = new CRC32();
        checksum.update(bytes);
        return checksum.getValue();
    }
}
