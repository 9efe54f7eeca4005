"""Chooses inputs, and learns from what they make the controller do. Start at fuzzer.py."""
