"""Measures what a developer meets in the morning: the grouping, and the web pages."""
