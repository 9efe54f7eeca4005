"""Keeps a flood of a night's failures in packs, where a duplicate costs a count and no job.

worker/outbox.py        a machine puts its failing traces into a pack (file.py)
intake/pack_intake.py   a coordinator saves small packs as one, adds that to the night's log,
                        and only then acknowledges them
nights/pack_sorting.py  another machine checks it, its failures are counted (counts.py),
                        and the few that are worth a search get jobs
"""
