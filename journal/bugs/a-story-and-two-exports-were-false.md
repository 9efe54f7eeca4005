# A story said that timing did not matter, and two exports did not keep their promise

**How it showed.** A result that needed its order, and a gap of under a second, said "Order and timing do not matter". An exported scenario was refused on the exported topology, for a host that had gone with its switch.
And the export of a recording lost its first line's `seeds` and `only`.

**Found by.** An independent review of `422eb5c`.

**Cause.** The search never tries another order of inputs or longer waits, so the sentence claimed more than was known. The check of a scenario did not expect a start on a switch that the first line leaves out. The trace did not store its first line.

**Fix.** The story says "No ordering of messages is needed". The check passes over a start whose switch is neither kept nor in the topology. A trace's header has the first line as it was written. Traces of earlier versions do not have it.

**Test.** `tests/report/test_true_statements.py`.
