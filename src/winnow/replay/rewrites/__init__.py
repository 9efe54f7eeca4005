"""Puts one strong fault in the place of an accident that the recording had by luck. No I/O.

A dropped message happened to break a call to the store, just as that call carried the news of a
failed link. To bring that about again by ordering messages takes a hundred orderings. But to hold
the calls from the link's failure on, and then to reset them, takes one, and works every time.

Start at `catalogue.py`, which lists the rules. None knows a controller, a store or a bug.
"""
