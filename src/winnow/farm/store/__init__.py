"""The farm's storage: blobs and a ledger on five NATS JetStream replicas.

`interface` is what the rest of the farm sees. `client` implements it on real stores, and `memory`
in one process. `winnow.farm.launcher` runs the stores themselves.
"""
