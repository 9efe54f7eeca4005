"""Winnow fuzzes network controllers, and shrinks failing runs to the events that matter."""

__version__ = "0.2.0"
