"""The commands that need no farm, and what they print."""
