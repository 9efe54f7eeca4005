"""The commands of those who set up and run a farm."""
