#!/bin/sh
# Usage: install.sh PYTHON FOLDER REQUIREMENTS VERSION
set -eu
"$1" -m venv "$2"
# Without this, building Faucet writes to /etc.
export DEBINSTALL=1
# Old releases build only with old tools, and pin libraries that no longer run on this Python. So
# every version is given, and pip is not asked for its opinion.
grep -E '^(setuptools|wheel|pbr)==' "$3" | xargs "$2/bin/pip" install --quiet --no-deps
"$2/bin/pip" install --quiet --no-deps --no-build-isolation --requirement "$3" "faucet==$4"
