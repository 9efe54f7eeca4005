"""Each pass looks at the lead and the evidence, and asks for replays.

A pass keeps no position and accepts nothing. If one of its candidates hits, that is the lead of
the next plan. Its `ask` methods answer True while they wait for a replay.
"""
