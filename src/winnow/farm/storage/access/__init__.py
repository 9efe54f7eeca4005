"""The farm's storage: a log replicated on the stores (the ledger), files named by their hash
(blobs), and messaging between nodes (the bus).

`interface` is what the rest of the farm sees. `client` implements it on real stores, and the tests
in memory. `winnow.farm.storage.ledger` runs the stores themselves.
"""
