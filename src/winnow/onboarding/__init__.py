"""Helps a controller's author to a target file that works."""
