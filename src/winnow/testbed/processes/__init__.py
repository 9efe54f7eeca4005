"""The target's programs: how they are started, watched, paused and killed."""
