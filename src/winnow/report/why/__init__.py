"""Says why a run fails: how it differs from passing runs, and who wrote the faulty flow entry."""
