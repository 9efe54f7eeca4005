"""A worker's child process for a hunt, which has the controller note its bugs run by run.

The variable HUNT names the subject, the fuzzer and a folder. Each run's notes go to a file in that
folder, named by the run's seed, which the run's trace records too.
"""

import json
import os
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from bench.alternatives.other_fuzzers import FUZZERS
from bench.found.subjects import SUBJECTS
from winnow.farm.operate.one_process import NoSandbox
from winnow.fuzz import campaign
from winnow.testbed.options import Options


class NotingSandbox(NoSandbox):
    def command(
        self, scratch: Path, inner: Sequence[str], filling: Path | None = None
    ) -> list[str]:
        return super().command(scratch, inner if filling else [sys.executable, "-m", __name__])

    def environment(self, scratch: Path) -> dict[str, str]:
        root = Path(__file__).parents[2]
        return super().environment(scratch) | {"PYTHONPATH": f"{root}:{root / 'src'}"}


def prepare_fuzzer(subject: str, fuzzer: str, folder: Path) -> None:
    """Changes this process, so that its runs keep notes and use the fuzzer of this name."""
    record = vars(campaign)["record"]

    def record_with_notes(*arguments: Any) -> Any:
        *first, options, made_by, seed, seeds = arguments
        assert isinstance(options, Options)
        (notes := folder / str(seed)).unlink(missing_ok=True)
        env = SUBJECTS[subject].noting(notes)
        return record(*first, replace(options, env=env), made_by, seed, seeds)

    folder.mkdir(exist_ok=True)
    vars(campaign)["record"] = record_with_notes
    FUZZERS[fuzzer]()


def main() -> None:
    from winnow.farm.worker import child

    subject, fuzzer, folder = json.loads(os.environ["HUNT"])
    prepare_fuzzer(subject, fuzzer, Path(folder))
    child.main()


if __name__ == "__main__":
    main()
