"""All that a coordinator believes about which workers are fit for work. No I/O.

It decides only where and when tasks go. Whether a run counts against a build is settled on the
worker that made it, by a control run (worker/control.py).

    workers.py    what holds for every job: the workers that hang, and the usual limits
    job.py        how one job's failed and lost tasks bench a worker, slow the job, or end it
    setbacks.py   the counts by machine from which that tells an unhealthy one
"""
