"""Reads and checks target files, which say how to run a controller. Start at target.py."""
