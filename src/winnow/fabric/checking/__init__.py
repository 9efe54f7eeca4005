"""Checks the invariants by following frames through the flow tables. Start at invariants.py."""
