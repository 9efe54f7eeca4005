"""One emulated switch. Start at switch.py."""
