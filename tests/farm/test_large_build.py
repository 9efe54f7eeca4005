import tempfile
from pathlib import Path

from bench.large_build import follow


def test_a_large_build_travels_once_and_comes_back_in_one_file() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch).chmod(0o755)
        follow(Path(scratch), megabytes=3, workers=2)
