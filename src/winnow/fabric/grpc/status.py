"""The status codes of gRPC, and the exception with which a switch refuses a request."""

from collections.abc import Sequence
from enum import IntEnum

from winnow.protocols.grpc_definitions import Proto, p4, rpc


class Code(IntEnum):
    OK = 0
    UNKNOWN = 2
    INVALID_ARGUMENT = 3
    NOT_FOUND = 5
    ALREADY_EXISTS = 6
    PERMISSION_DENIED = 7
    RESOURCE_EXHAUSTED = 8
    FAILED_PRECONDITION = 9
    ABORTED = 10
    OUT_OF_RANGE = 11
    UNIMPLEMENTED = 12
    INTERNAL = 13


class CallError(Exception):
    def __init__(self, code: Code, text: str, *, is_routine: bool = False) -> None:
        """A refusal `is_routine` if a correct controller may meet it. Others become warnings."""
        super().__init__(text)
        self.code, self.text, self.is_routine = code, text, is_routine
        self.is_unserved = code is Code.UNIMPLEMENTED  # a real device may have answered

    def as_status(self) -> Proto:
        return rpc.Status(code=self.code, message=self.text)


def invalid(text: str) -> CallError:
    return CallError(Code.INVALID_ARGUMENT, text)


class UnsupportedCallError(CallError):
    """Refuses a change that a real device may well accept, so the run can have no verdict."""


class BatchError(CallError):
    """Says how each part of a Write or a Read has fared, of which at least one has failed."""

    def __init__(self, outcomes: Sequence[CallError | None]) -> None:
        errors = filter(None, outcomes)
        worst = min(errors, key=lambda each: (each.is_routine, each.code is Code.ABORTED))
        text = f"{worst.code.name}: {worst.text}"
        super().__init__(Code.UNKNOWN, text, is_routine=worst.is_routine)
        self._outcomes = outcomes
        self.is_unserved = any(each and each.is_unserved for each in outcomes)

    def as_status(self) -> Proto:
        status = super().as_status()
        for each in self._outcomes:
            error = p4.Error(canonical_code=each.code, message=each.text) if each else p4.Error()
            status.details.add().Pack(error)
        return status
