"""Chooses which parts of a lead to leave out next, whether they are inputs or orderings."""
