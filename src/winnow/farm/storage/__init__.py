"""The stores (`ledger` and `blobs`), and how the rest of the farm reaches them (`access`)."""
