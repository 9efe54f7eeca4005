"""OpenFlow 1.3 on the wire: bytes to records, and records to words."""
