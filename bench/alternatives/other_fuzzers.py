"""Fuzzers that lost a comparison. `python -m bench.hunting --fuzzers NAME` runs one.

Each changes the fuzzer of the process that calls it. journal/the-fuzzers-night.md tells of them.
"""

from collections.abc import Callable

from winnow.fuzz import steering


def _unsteered() -> None:
    """Lets every known mistake come as often as it will."""
    steering.Steering._share = lambda *_: 1.0  # type: ignore[method-assign]


def _steered_early() -> None:
    """Steers as hard after one failure as a night does after a hundred."""
    steering._FAILURES_AT_UNIT_PRICE //= 100


FUZZERS: dict[str, Callable[[], None]] = {
    "new": lambda: None,
    "unsteered": _unsteered,
    "steered-early": _steered_early,
}
