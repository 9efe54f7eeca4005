"""What the replays so far say of each candidate, and the asking for more."""
