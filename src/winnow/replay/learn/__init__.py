"""What a recording tells of its controller: kinds of message, heartbeats, and who leads."""
