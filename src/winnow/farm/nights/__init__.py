"""Keeps nights of fuzzing going, adds them up, and judges them. Start at `leading.py`."""
