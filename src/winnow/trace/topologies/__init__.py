"""Reads topology files, and generates topologies such as fat trees. Start at topology.py."""
