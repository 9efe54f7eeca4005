"""What the testbed needs of Linux: namespaces, netlink, ports, and one loop for all sockets."""
