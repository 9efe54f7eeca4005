"""Chooses faults and their timing, aimed by what the controller does. Start at fuzzer.py."""
