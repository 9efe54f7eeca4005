"""The errors for a controller that cannot be run or recorded at all."""

from winnow.trace.errors import BadInputError


class ControllerError(BadInputError):
    """The run could not be completed, so it says nothing about the invariants."""

    is_controllers_doing = True  # False if it was the machine's or Winnow's


class StartError(ControllerError):
    """The controller did not start. The error's text includes the last lines of its log."""

    has_exited = False  # one of its processes has ended, and was not merely slow


class SkippedTooSoonError(Exception):
    """Abandons a run that must be made again in real time. See `SkippingClock.has_misled`."""


class FloodError(ControllerError):
    """The controller sends more messages than a trace can hold."""
