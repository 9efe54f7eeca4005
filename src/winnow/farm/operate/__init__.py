"""The operator's tasks: making a configuration, running a farm on one machine, and backups."""
