"""Where each message of a byte stream ends. Start at splitters.py. No I/O."""
