"""Checks that no candidate which a search counts as a hit fails on the correct build."""
