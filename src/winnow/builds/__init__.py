"""Keeps the files of controllers' builds on this machine, frozen and named by their hashes."""
