# One causal graph
