"""Fuzzing for hours on many workers, and the report of what it covered. Start at shift.py."""
