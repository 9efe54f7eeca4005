# The check of a flood that decrements the TTL ran out of its budget

**How it showed.** With such a rule on every switch of `fat-tree:400`, the first check took 18 s and 843 MB. Each walk stopped at its budget, so part of the network was never looked at. The heartbeats stopped for all that time.

**Found by.** The project's own earlier notes.

**Cause.** The copies of the frame never repeat their headers, so each port was entered once with every TTL.

**Fix.** No entry can match the TTL, so a copy goes nowhere that one with more TTL at the same port does not. Once a long walk meets the same frame with two TTLs, it follows only the copy with the most.
A short walk, such as one round a routing loop, is as it was. On `fat-tree:80` the first check takes 0.9 s and 47 MB, where it took 5.0 s and 244 MB. On `fat-tree:400` it still takes some 10 s, and 219 MB, but
[a slow check](a-slow-check-stopped-the-heartbeats.md) no longer harms the run.

**Test.** The two tests of a flood that loses TTL, in `tests/fabric/checking/test_invariants.py`.
