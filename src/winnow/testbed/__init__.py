"""Runs a real controller against the emulated network, and records what happens. Start at
testbed.py.
"""
