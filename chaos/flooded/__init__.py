"""Floods two teams' nights with failures while nodes fail, and looks for every failing trace."""
