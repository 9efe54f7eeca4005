"""Decides which jobs are worked on, and how many workers each is due. No I/O."""
