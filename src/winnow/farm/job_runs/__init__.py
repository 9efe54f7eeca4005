"""One class for each kind of job, which decides what tasks the job needs. Start at `base.py`."""
