"""The commands for those who set up and run a farm."""
