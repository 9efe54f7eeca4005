"""The records that coordinators keep on the stores: jobs, their logs, traces, workers
and tokens.
"""
