"""Decides when the controller has finished reacting to its inputs, and whether the verdict on the
invariants can be trusted. Start at settle.py.
"""
