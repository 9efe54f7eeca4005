"""A device's configuration and state over gNMI, and the switch that routes by it."""
