"""Fingerprints, causal order and the gate. No I/O, but for the driver."""
