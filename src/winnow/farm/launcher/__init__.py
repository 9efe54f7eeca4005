"""Runs one store: its copy of the ledger, a NATS server that orders the writes, and a blob server.

store.py            the program, and its HTTP port
watchdog.py         what replaces the program when it is stuck
voter.py            when a store may vote. Start reading here
epochs.py           the cold start, the operator's word, and a restore
run.py              what watches a store while it runs
replica.py          how a call is committed
routes.py           how a store finds out that NATS has lost a route
witnesses.py        how a store finds out that it has gone back in time
addresses.py        how a store finds out that another machine has taken its place
copy.py             the ledger on disk
server.py           NATS's settings and process
blob_supervisor.py  the blob server's process

tests/farm/launcher/epochs.pml is a model of all this. Keep it true when a rule changes.
"""
