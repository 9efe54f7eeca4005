"""Heron: a leaderless OpenFlow controller, with planted bugs. See ../README.md."""
