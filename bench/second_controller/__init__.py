"""Winnow against Heron and Osprey, by its commands alone: `python -m bench.second_controller`."""
