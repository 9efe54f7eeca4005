"""What the replays so far say of each shortened trace, and which of them the search builds on."""
