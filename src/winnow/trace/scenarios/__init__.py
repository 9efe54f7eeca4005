"""The scenario file: the kinds of input, and selectors. Start at kinds.py."""
