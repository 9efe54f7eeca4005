"""Switches that serve gNMI and P4Runtime. They need the extra `grpc`. Start at switch.py."""
