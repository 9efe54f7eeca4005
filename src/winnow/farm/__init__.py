"""Campaigns and minimization on a cluster."""
