"""The trace file and the events in it, and the three files that users write: targets, topologies
and scenarios.
"""
