"""Matches free workers with tasks, and follows each task. Start at `dispatcher.py`. No I/O."""
