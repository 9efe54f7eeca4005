"""Starts Ryu, which Faucet 1.9 runs on, with an eventlet that is new enough for this Python."""

import eventlet.wsgi

# Ryu imports this name for its REST server, which Faucet does not use.
eventlet.wsgi.ALREADY_HANDLED = None

from ryu.cmd.manager import main  # noqa: E402

main()
