"""Takes in what clients and workers send: traces, packs and requests. Start at `desk.py`."""
