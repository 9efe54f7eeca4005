"""Measures the diagnosis on failures that the fuzzer found in builds with one bug on.

    python -m bench.diagnosis.collect out/failures --subject dead-links --seeds 1000-1299
    python -m bench.diagnosis.scripts out/failures --seeds 0-11
    python -m bench.diagnosis.slips out/failures
    python -m bench.diagnosis.grouping out/failures

With one bug on, it is certain which bug a recording is. A controller's own notes would miss just
the hard cases, in which the harm lay hidden for a while.
"""
