"""The scenario file, which lists inputs such as link failures. Start at kinds.py."""
