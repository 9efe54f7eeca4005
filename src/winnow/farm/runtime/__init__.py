"""What the programs of all nodes need: tasks, signals, ports and bounded checks."""
