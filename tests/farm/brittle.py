"""A controller of one line, for `python -c`, that crashes in every run before the first input."""

# It waits for a switch's answer to its HELLO and FEATURES_REQUEST. If it ended at once, Winnow
# might see that before the connection, and call it a failed start.
CRASHES_ONCE_CONNECTED = (
    "import socket; s = socket.create_server(('', {openflow_port})); c = s.accept()[0]; "
    "c.sendall(bytes.fromhex('04000008000000010405000800000002')); "
    "c.recv(24, socket.MSG_WAITALL); exit(3)"
)
