"""Parses the messages of OpenFlow 1.3 from their bytes, and describes them in words."""
