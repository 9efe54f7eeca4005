"""The HTTP API that every coordinator serves. `routing.py` says how to write a route."""
