"""The switch that serves P4Runtime, with the controller's own pipeline. Start at switch.py."""
