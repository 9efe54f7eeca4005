"""Sorts failures into bugs, and keeps what users have said about those."""
