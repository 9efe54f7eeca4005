"""The target file: how to run a controller, and which build it is. Start at target.py."""
