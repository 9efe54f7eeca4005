"""Brings a recorded failure back. Start at derive/planner.py, and docs/replay.md."""
