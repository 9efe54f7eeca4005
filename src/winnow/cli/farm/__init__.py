"""The commands of those who use a farm. `fixed`, `bisect` and `regress` can do without one."""
