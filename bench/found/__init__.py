"""Measures replay and minimization on failures that the fuzzer found, which nobody arranged."""
