"""Works out from a recording which events must wait for which, and writes that as a scenario that
can be played. No I/O.
"""
