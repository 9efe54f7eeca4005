"""Petrel, a small replicated P4Runtime controller. See README.md."""
