"""The farm's storage: a ledger on five stores, blobs, and a bus.

`interface` is what the rest of the farm sees. `client` implements it on real stores, and `memory`
in one process. `winnow.farm.launcher` runs the stores themselves.
"""
