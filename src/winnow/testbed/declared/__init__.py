"""Carries out the inputs, and judges the invariants, that a target declares for itself."""
