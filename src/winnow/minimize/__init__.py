"""The search for a minimal trace: passes, verdicts and certificates."""
