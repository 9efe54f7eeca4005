"""Runs the code with which a target judges a build, apart from that build."""
