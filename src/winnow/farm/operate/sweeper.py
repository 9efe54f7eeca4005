"""Waits for the end of its input, and then stops a local farm and removes its folder."""

import shutil
import sys
from pathlib import Path

from winnow.farm.operate.local import LocalFarm

if __name__ == "__main__":
    folder = Path(sys.argv[1])
    sys.stdin.buffer.read()
    LocalFarm(folder).stop()
    shutil.rmtree(folder)
