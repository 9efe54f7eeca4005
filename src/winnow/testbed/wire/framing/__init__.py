"""Cuts the TCP streams between a controller's processes into whole messages.

Winnow needs whole messages to hold or drop one, and to recognize it in a replay. Start reading at
splitters.py. Nothing here does any I/O.
"""
