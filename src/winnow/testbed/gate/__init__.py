"""Runs scenarios: it decides when each input is applied, and when each message is delivered.

Recording, fuzzing and replaying all use this same code.
"""
