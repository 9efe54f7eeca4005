"""A coordinator takes jobs from the ledger, the farm's replicated log, and hands their tasks to
workers.

Start at `node.py`. It and `tenure.py` do the I/O for scheduling/, dispatch/ and job_runs/.
"""
