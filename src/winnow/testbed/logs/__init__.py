"""Reads what a controller prints and logs, and finds the violations that show there."""
