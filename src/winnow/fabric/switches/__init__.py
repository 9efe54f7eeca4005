"""One emulated OpenFlow 1.3 switch. Start reading at switch.py."""
