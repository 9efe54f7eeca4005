"""The records and names that every part of the farm shares. No I/O."""
