"""Carries out the inputs, and asks for the invariants, that a target declares as commands."""
