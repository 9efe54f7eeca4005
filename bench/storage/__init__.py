"""Measurements of the stores alone, with no coordinators or workers."""
