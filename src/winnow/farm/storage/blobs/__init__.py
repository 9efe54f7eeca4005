"""Traces, logs and builds: files that never change, and are named by their hash.

They need copies, but no leader and no consensus. A store with an old disk can lack a blob, and can
never take one back. Start reading at `client.py`.

    sealed.py     the form in which a blob travels and rests, and how it is checked
    remote.py     the calls that one store's blob server answers
    client.py     saves on three stores, and reads from any
    hedging.py    asks further stores in place of those that fail or lag
    membership.py counts only the copies on the farm's present stores
    handover.py   has a replaced machine give its copies to those stores
    server.py     one store's blob server
    folder.py     keeps its copies on its own disk, and saves small ones together (groups.py)
    watching.py   notices when someone else removes them
    bucket.py     keeps them in an S3 bucket instead, under the names of bucket_names.py
    placement.py  which stores a blob belongs on
    repair.py     makes up for lost copies, with listings.py, fetching.py and removal.py
"""
