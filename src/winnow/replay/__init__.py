"""Replays a recorded failure on a fresh controller.

Start at derive/planner.py and docs/replay.md.
"""
