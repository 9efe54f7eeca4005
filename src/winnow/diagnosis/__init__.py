"""Says what a controller did wrong, from one failing trace. Start at `diagnose.py`."""
