"""From a recording to a causal graph, and from the graph to a scenario. No I/O."""
