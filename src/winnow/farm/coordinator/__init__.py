"""A coordinator: takes jobs under leases, and hands their replays to workers.

`scheduler`, `job_runs`, `dispatcher` and `admission` decide, with no I/O. The other modules act.
"""
