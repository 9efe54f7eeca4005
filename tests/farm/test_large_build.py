import tempfile
from pathlib import Path

from bench.large_build import follow


def test_a_large_build_travels_once_and_comes_back_in_one_file() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch).chmod(0o755)
        # A bug that is no race, so that a miss can only mean that the build did not arrive.
        follow(Path(scratch), megabytes=3, workers=2, bug="assumed-master")
