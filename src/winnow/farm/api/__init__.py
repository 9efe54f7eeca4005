"""The HTTP API that every coordinator serves. To add to it, write a router and list it in `app`."""
