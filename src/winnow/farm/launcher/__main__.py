"""`winnow store` without the cost of importing the other commands."""

import argparse
import sys
from pathlib import Path

from winnow.farm.launcher.store import run_store
from winnow.trace.errors import BadInputError

parser = argparse.ArgumentParser()
parser.add_argument("--config", type=Path, required=True)
parser.add_argument("--name", required=True)
parser.add_argument("--dir", type=Path, required=True)
arguments = parser.parse_args()
try:
    run_store(arguments.config, arguments.name, arguments.dir)
except BadInputError as error:
    print(error, file=sys.stderr)
    sys.exit(2)
