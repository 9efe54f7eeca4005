"""The emulated network: OpenFlow codec, switches, hosts, links and invariants. No I/O."""
