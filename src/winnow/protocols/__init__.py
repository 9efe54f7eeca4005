"""What the messages of each control protocol mean. Nothing here does I/O or knows of a run."""
