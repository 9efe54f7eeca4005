"""The error for anything that the user can mend, such as a wrong file or argument."""


class BadInputError(Exception):
    """A file or an argument that the user gave is wrong. The error's text says where the mistake
    is, what it is, and how to mend it.
    """


class InvariantError(BadInputError):
    """One of the target's own invariants could not say whether it holds."""
