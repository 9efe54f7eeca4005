"""The sockets on which the emulated switches serve P4Runtime and gNMI. Start at port.py."""
