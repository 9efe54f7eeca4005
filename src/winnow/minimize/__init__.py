"""Finds the few inputs, switches and orderings that a failure needs, and certifies the result.

search.py        decides what to replay next. Start here
passes/          the kinds of candidate, each a short generator
scheduler.py     spends the slots on them, and decides when one has missed often enough
certifying.py    gives the last lead its batch, and reports it
evidence/        what the replays so far say: each candidate's rate, and which is the lead
cutting/         which parts to leave out next: group testing with a noisy test
clues/           what can be read from the trace without replaying it
entries.py, ledger.py, certificate.py    the search's log, its rules, and the proof in a result
local/           runs a search on this machine, as a coordinator does on the farm
"""
