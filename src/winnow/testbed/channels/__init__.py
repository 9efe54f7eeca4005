"""The sockets of a run: OpenFlow, and the connections between the target's own processes."""
