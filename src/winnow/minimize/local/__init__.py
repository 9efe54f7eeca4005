"""Minimizes a trace on this machine: runs the replays, and keeps the search's log on disk."""
