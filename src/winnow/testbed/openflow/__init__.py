"""Connects the emulated OpenFlow switches to the replicas."""
