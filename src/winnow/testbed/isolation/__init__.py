"""The namespaces that keep a run apart from the machine, and its processes from each other."""
