package gannet;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;

/** The thread that accepts the switches' connections, and cuts what they send into messages. */
final class OpenFlowServer extends Thread {
    private static final int BACKLOG = 1024;
    private static final int LONGEST_MESSAGE_BYTES = 65_535;

    /** These are called on the server's thread, and must not block. */
    interface Listener {
        void opened(Connection connection);

        void received(Connection connection, ByteBuffer message);

        void closed(Connection connection);
    }

    private final Selector selector = Selector.open();
    private final ServerSocketChannel listening = ServerSocketChannel.open();
    private final Listener listener;

    OpenFlowServer(int port, Listener listener) throws IOException {
        super("openflow");
        this.listener = listener;
        listening.setOption(StandardSocketOptions.SO_REUSEADDR, true);
        listening.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), BACKLOG);
        listening.configureBlocking(false);
        listening.register(selector, SelectionKey.OP_ACCEPT);
    }

    @Override
    public void run() {
        try {
            while (true) {
                selector.select();
                for (SelectionKey key : selector.selectedKeys()) {
                    if (key.attachment() instanceof Connection connection) {
                        connection.serve();
                    } else {
                        accept();
                    }
                }
                selector.selectedKeys().clear();
            }
        } catch (IOException error) {
            Worker.giveUp(error);
        }
    }

    private void accept() throws IOException {
        SocketChannel socket = listening.accept();
        if (socket != null) {
            socket.configureBlocking(false);
            socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
            listener.opened(new Connection(socket));
        }
    }

    /** Any thread may send on a connection, or close it. */
    final class Connection {
        private final SocketChannel socket;
        private final SelectionKey key;
        private final ByteBuffer unread = ByteBuffer.allocate(LONGEST_MESSAGE_BYTES);
        private final Queue<ByteBuffer> unsent = new ArrayDeque<>();

        private Connection(SocketChannel socket) throws IOException {
            this.socket = socket;
            key = socket.register(selector, SelectionKey.OP_READ, this);
        }

        synchronized void send(ByteBuffer message) {
            if (socket.isOpen()) {
                unsent.add(message);
                flush();
            }
        }

        synchronized void close() {
            if (!socket.isOpen()) {
                return;
            }
            try {
                socket.close();
            } catch (IOException error) {
                // The descriptor is released all the same.
            }
            selector.wakeup();
            listener.closed(this);
        }

        private synchronized void serve() {
            try {
                if (socket.read(unread) < 0) {
                    close();
                    return;
                }
                deliverWholeMessages();
                flush();
            } catch (IOException broken) {
                close();
            }
        }

        private void deliverWholeMessages() throws IOException {
            unread.flip();
            while (unread.remaining() >= OpenFlow.HEADER_BYTES) {
                int length = Short.toUnsignedInt(unread.getShort(unread.position() + 2));
                if (length < OpenFlow.HEADER_BYTES) {
                    throw new IOException("a message is shorter than its header");
                }
                if (length > unread.remaining()) {
                    break;
                }
                byte[] message = new byte[length];
                unread.get(message);
                listener.received(this, ByteBuffer.wrap(message));
            }
            unread.compact();
        }

        private void flush() {
            try {
                while (!unsent.isEmpty()) {
                    socket.write(unsent.element());
                    if (unsent.element().hasRemaining()) {
                        key.interestOps(SelectionKey.OP_READ | SelectionKey.OP_WRITE);
                        selector.wakeup();
                        return;
                    }
                    unsent.remove();
                }
                key.interestOps(SelectionKey.OP_READ);
            } catch (IOException broken) {
                close();
            }
        }
    }
}
