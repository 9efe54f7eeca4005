"""Skips the time in which the whole controller is asleep. Start at skipping.py."""
