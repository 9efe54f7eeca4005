"""The commands that run on this machine alone, and need no farm."""
