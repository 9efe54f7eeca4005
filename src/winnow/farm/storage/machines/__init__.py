"""Workers' machines: how each proves which it is, how one is revoked, and what each may use."""
