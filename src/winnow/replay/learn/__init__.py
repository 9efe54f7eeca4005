"""Learns from a recording what a replay must know about the controller.

That is which kinds of message it sends, which of them are heartbeats, and whether one replica leads
the others.
"""
