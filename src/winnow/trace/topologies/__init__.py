"""The topology file, and the generators that stand for one. Start at topology.py."""
