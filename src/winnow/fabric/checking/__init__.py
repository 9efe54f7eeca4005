"""Judges the invariants, by following frames through the tables. Start at invariants.py."""
