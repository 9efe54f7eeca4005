"""The longer plots: against catch-ups, cold starts and backups, and by an intruder."""
