"""Times the real search as if it had a farm's workers, on real replays or against a model."""
