"""Runs one store: its copy of the ledger, a NATS server for the bus, and a blob server.

store.py            the program, and its HTTP port
watchdog.py         what replaces the program when it is stuck
quorum.py           which stores may go on without the others. Start reading here
voter.py            when a store may vote
leader.py           how a call is committed
follower.py         the other stores' part in that
left_out.py         when four stores may acknowledge a write without a fifth
epochs.py           how a new leader or list of voters is put in place
convener.py         when that is done, and by whom
arrival.py          what a store that starts may enter in the record of members
place.py            which machines are the farm's stores
greeter.py          the heartbeats between the voters
witnesses.py        how a store finds out from those that it has gone back in time
copy.py, disk.py    the ledger's file, and the disk under it
bus_server.py       what keeps NATS running, with server.py and routes.py
blob_supervisor.py  the blob server's process

tests/farm/storage/ledger/epochs.pml is a model of all this. Keep it true when a rule changes.
"""
