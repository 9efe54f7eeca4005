"""Ways in which a controller can keep a run from being made at all."""

from winnow.trace.errors import BadInputError


class ControllerError(BadInputError):
    """The run says nothing about the invariants."""


class StartError(ControllerError):
    """The controller did not start. The text ends with the end of its log."""


class FloodError(ControllerError):
    """The controller sends more than can be recorded."""
