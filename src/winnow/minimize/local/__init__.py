"""Runs a search on this machine: its processes, and its log on disk."""
