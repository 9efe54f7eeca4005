"""Keeps one issue in a GitHub repository for each of the farm's bugs."""
