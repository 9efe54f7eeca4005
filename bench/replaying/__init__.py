"""How often a recorded bug comes back: `python -m bench.replaying --help`."""
