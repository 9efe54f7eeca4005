"""What can be read from a trace without replaying it. It decides only what is tried."""
