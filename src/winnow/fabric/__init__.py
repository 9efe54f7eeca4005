"""The emulated network: its switches, links and hosts, and the checks of its invariants. Nothing
here does any I/O. Start reading at network.py.
"""
