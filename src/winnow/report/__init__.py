"""Explains a trace to people, and exports it to other tools."""
