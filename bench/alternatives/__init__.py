"""Designs that lost a comparison, kept so that it can be run again."""
