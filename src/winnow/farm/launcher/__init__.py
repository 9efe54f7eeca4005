"""Runs one store: a NATS server, and all that it needs in order to be trusted with data.

`admission` decides when the server may start, `disk` remembers how far this store had got, `server`
configures and runs NATS, `recovery` and `scrub` find damage, `standing` compares its replicas with
the others', `watch` looks after the running server, and `store` ties them together.
"""
