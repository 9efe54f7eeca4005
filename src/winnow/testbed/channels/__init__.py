"""Brings the calls and datagrams between the target's own processes to Winnow's proxy."""
