"""Errors that are the user's to mend."""


class BadInputError(Exception):
    """A file or an argument is wrong. The text says where, what, and how to mend it."""
