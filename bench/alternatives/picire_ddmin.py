"""Parallel ddmin as the picire package does it, with subsets and complements side by side."""

import importlib
import importlib.metadata
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any

from bench.alternatives.textbook_ddmin import Units


def _import_picire() -> Any:
    # It asks pkg_resources for its own version, and setuptools no longer ships that module.
    shim = ModuleType("pkg_resources")
    vars(shim)["get_distribution"] = importlib.metadata.distribution
    sys.modules.setdefault("pkg_resources", shim)
    return importlib.import_module("picire")


def picire_ddmin(units: Units, fails: Callable[[Units], bool], jobs: int) -> Units:
    picire = _import_picire()

    def test(kept: list[int], config_id: tuple[str, ...]) -> object:
        # It would replay each new smallest candidate once more, and abort if that missed.
        is_failing = config_id[-1] == "assert" or fails(tuple(kept))
        return picire.Outcome.FAIL if is_failing else picire.Outcome.PASS

    forward = picire.config_iterators.forward
    reducer = picire.CombinedParallelDD(
        test,
        cache=picire.shared_cache_decorator(picire.ConfigCache)(),
        proc_num=jobs,
        config_iterator=picire.CombinedIterator(True, forward, forward),
    )
    return tuple(reducer(list(units)))
