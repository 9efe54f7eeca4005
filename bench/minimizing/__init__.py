"""How small, how sure and how quick minimization is, on traces whose true cause is known."""
