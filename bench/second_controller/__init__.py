"""Winnow against Heron, through the command line alone: `python -m bench.second_controller`."""
