"""Tells a replica that is starting, loading or standing by from one that is deadlocked."""
