"""Keeps a flood of a night's failures in packs, where a duplicate costs a count and no job.

worker/outbox.py             a machine puts its failing traces into a pack (file.py)
service.py                   a coordinator adds the pack to the night's log, and acknowledges it
coordinator/pack_sorting.py  another machine checks it, its failures are counted (counts.py),
                             and the few that are worth a search get jobs
"""
