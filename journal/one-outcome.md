# One outcome for every run

A run had three outcomes, and twelve flags in 48 files qualified them. Seven places decided by matching an English sentence, and each command chose its own exit status.
Every run now ends clean, violated, unknown or lost, for one reason from a fixed list, and one table in `trace/outcome.py` gives the verdict.
