"""Controller processes, sockets and idleness: runs a controller and records what happens."""
