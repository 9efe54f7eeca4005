import os
from pathlib import Path

import pytest

from tests.cli.farm.test_stored_builds import bug_found_in
from tests.cli.farm.test_stored_builds import farm as farm
from tests.cli.test_commands import as_json
from tests.fixes.toy_builds import toy_build
from winnow.cli import connection
from winnow.farm.operate.local import LocalFarm
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_trace
from winnow.trace.slim import MAGIC, cut_files_out

PROGRAM_BYTES = 2**20


def test_the_check_of_a_fix_stores_each_builds_files_a_few_times_and_its_logs_come_back_whole(
    farm: LocalFarm, tmp_path: Path
) -> None:
    def large_blobs() -> set[str]:
        blobs = farm.folder.rglob("[0-9a-f]" * 64 + "*")
        return {path.name[:64] for path in blobs if path.stat().st_size > PROGRAM_BYTES}

    old, new = toy_build(tmp_path / "old", "crash"), toy_build(tmp_path / "new")
    for build in (old, new):
        (build / "program").write_bytes(os.urandom(PROGRAM_BYTES))
        file = build / "target.toml"
        file.write_text(file.read_text().replace('["toy.py"]', '["toy.py", "program"]'))
    bug, before = bug_found_in(old, "v1"), large_blobs()
    assert as_json("fixed", bug, "--target", new, "--on-farm")["verdict"] == "fixed"
    client = connection.connect()
    jobs = [job for job in client.jobs() if job.kind == "replay"]
    assert len(jobs) > 4
    assert sum(job.replays for job in jobs) >= 35  # each has a log, however many share a job
    assert before and len(large_blobs() - before) <= 4
    log = client.fetch(next(it.log for it in client.history(jobs[0].job).attempts if it.log))
    assert PROGRAM_BYTES in (len(each.content) for each in parse_trace(log).header.target.files)
    for data, minimize in ((cut_files_out(log)[0], True), (MAGIC + bytes(100), False)):
        with pytest.raises(BadInputError, match="not a trace"):
            client.submit(data, minimize=minimize)
