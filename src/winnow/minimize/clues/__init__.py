"""Hints that can be read from a trace without replaying it, such as which inputs look suspect.

They decide only what the search tries. Replays decide what it accepts.
"""
