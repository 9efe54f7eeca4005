"""A replicated OpenFlow 1.3 controller, with bugs that can be switched on."""
