"""Decides how fast each process's clock runs, and how much time may be skipped at once."""
