"""Carries messages. Each passes through `exchange.py`, which records it and asks the gate."""
