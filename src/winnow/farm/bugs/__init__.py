"""Sorts failures into bugs, and keeps users' decisions about those, such as merges and mutes."""
