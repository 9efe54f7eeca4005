"""The farm's storage: a ledger on five stores, blobs, and a bus.

`interface` is what the rest of the farm sees. `client` implements it on real stores, and the tests
in memory. `winnow.farm.launcher` runs the stores themselves.
"""
