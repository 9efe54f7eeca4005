"""What a replay's process inherits from the one that it is forked from."""

import gc
import os
import subprocess
import sys
from contextlib import closing
from multiprocessing.util import register_after_fork
from pathlib import Path

from winnow.minimize.local.pool import Pool
from winnow.replay.attempt import Attempt, Subsequence


def test_a_replays_process_never_finalizes_its_parents_garbage() -> None:
    parent, usual = os.getpid(), gc.get_threshold()

    class Garbage:
        def __init__(self) -> None:
            self.cycle = self

        def __del__(self) -> None:
            if os.getpid() != parent:
                os._exit(1)

    def be_due_for_a_collection(_: Pool) -> None:
        gc.set_threshold(1)
        _lists: list[list[int]] = [[] for _ in range(1000)]

    with closing(Pool(lambda wanted, *_: Attempt("missed", wanted.identity()))) as pool:
        register_after_fork(pool, be_due_for_a_collection)
        gc.set_threshold(10**9)
        try:
            Garbage()
            pool.start(0, Subsequence((0,)), Path(), patience_s=60)
        finally:
            gc.set_threshold(*usual)
        assert pool.collect(timeout_s=60)[0].outcome == "missed"
    assert gc.isenabled()


def test_packing_a_bundle_leaves_no_compressor_for_a_forked_process_to_collect(
    tmp_path: Path,
) -> None:
    (tmp_path / "build").mkdir()
    (tmp_path / "build/controller").write_text("code")
    program = """
import gc, pathlib
from winnow.builds.archive import pack
gc.disable()
pack(pathlib.Path("build"), pathlib.Path("archive"))
assert not any(type(each).__name__ == "TarFile" for each in gc.get_objects())
"""
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, check=True)
