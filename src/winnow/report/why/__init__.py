"""Says why a run fails: how it differs from runs that pass, and who wrote the entry at fault."""
