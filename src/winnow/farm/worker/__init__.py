"""A worker asks coordinators for tasks, and runs them in a sandbox. It can be lost at any time."""
