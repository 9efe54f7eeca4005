"""Chooses what to leave out next from the smallest failing trace so far, whether that is some of
its inputs or some of its constraints on the order of events.
"""
