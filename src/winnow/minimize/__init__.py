"""Shrinks a failing trace to the few inputs and switches that it needs, and proves the result.

search.py        decides what to replay next. Start here
passes/          the kinds of candidate, each a short generator
scheduler.py     spends the slots on them, and decides when one has missed often enough
certifying.py    gives the best candidate the five replays of a certificate, and reports it
evidence/        what the replays so far say: each candidate's rate, and which is best
cutting/         which parts to leave out next: group testing with a noisy test
clues/           what can be read from the trace without replaying it
entries.py, ledger.py, certificate.py    the search's log, its rules, and the proof in a result
local/           runs a search on this machine, as a coordinator does on the farm

A *candidate* is a part of the trace: some of its inputs, its switches and its *orderings*. An
ordering is a timing constraint: a rule that one event waits for another. A replay of a candidate
*hits* if the recorded violation comes back, and *misses* if it does not. The *lead* is the best
candidate so far, and its *batch* is the five fresh replays that certify it.
"""
