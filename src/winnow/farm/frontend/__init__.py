"""What clients meet: the HTTP API, the pages, and the `desk` that carries out their requests."""
