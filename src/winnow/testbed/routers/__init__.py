"""Runs a real routing daemon for each switch, with Winnow as the wire between them."""
