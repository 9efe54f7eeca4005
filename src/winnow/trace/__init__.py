"""Events, the trace file, and the scenario, target and topology files."""
