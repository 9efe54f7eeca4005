"""Starts, watches, pauses and kills the processes of a target."""
