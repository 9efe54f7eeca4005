"""What the farm keeps in the ledger besides bugs: jobs, their logs, traces, workers and tokens."""
