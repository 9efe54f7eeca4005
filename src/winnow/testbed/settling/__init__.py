"""When the controller has finished, and whether a verdict can be trusted. Start at settle.py."""
