"""Winnow fuzzes network controllers, and shrinks failing runs to the events that matter."""

__version__ = "1.0.0"
