"""The search with every input as suspect as any other, and a coordinator that runs it.

    python -m bench.alternatives.no_guesses --config coordinator.json --name coordinator1 --dir DIR
    python -m bench.main --name kestrel-unguided

Jobs whose target's name has no "unguided" in it are searched as on any other coordinator.
"""

import logging
from unittest.mock import patch

from msgspec.structs import replace

from winnow.farm.coordinator.__main__ import serve
from winnow.farm.job_runs.minimize_run import MinimizeRun
from winnow.farm.messages import pack_outline, unpack_outline
from winnow.farm.records.history import Entry, Outlined
from winnow.farm.runtime import service
from winnow.minimize.outline import Outline

logger = logging.getLogger(__name__)
_apply = MinimizeRun._apply


def without_guesses(outline: Outline) -> Outline:
    suspicion = min(0.3, 2 / len(outline.inputs))
    inputs = tuple(replace(each, suspicion=suspicion) for each in outline.inputs)
    return replace(outline, inputs=inputs)


def _apply_unguided(run: MinimizeRun, entry: Entry) -> None:
    if isinstance(entry, Outlined) and "unguided" in run.job.target:
        logger.info("job %s is searched without guesses", run.job.job)
        entry = replace(entry, outline=pack_outline(without_guesses(unpack_outline(entry.outline))))
    _apply(run, entry)


if __name__ == "__main__":
    with patch.object(MinimizeRun, "_apply", _apply_unguided):
        service.main(serve)
