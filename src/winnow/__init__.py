"""Winnow fuzzes network controllers, and shrinks failing runs to the events that matter."""
