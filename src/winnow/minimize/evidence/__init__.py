"""What the replays so far say of each candidate, and which candidate the search builds on."""
