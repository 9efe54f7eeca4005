"""Finds the violations of a running controller: in the network, and in what it logs."""
