PYTHON ?= $(shell command -v python3.11 || command -v python3)
BIN := .venv/bin
# A test may run three controller replicas beside Winnow, so each gets four cores.
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))

.PHONY: chaos install lint test lock demo

install: .venv/installed

.venv/installed: requirements.txt pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --quiet --require-hashes --no-deps -r requirements.txt
	$(BIN)/pip install --quiet --no-deps --no-build-isolation --editable .
	$(BIN)/python -m compileall -q src
	touch $@

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

test: lint
	$(BIN)/pytest --numprocesses $(TEST_JOBS) $(PYTEST_FLAGS)

# The main job from start to finish, on a farm on this machine, in under three minutes.
demo: install
	scripts/demo.sh

# Breaks a farm under load, and checks every promise. Run it as root to get every fault.
SEED ?= 1
MINUTES ?= 20
chaos: install
	$(BIN)/python -m chaos --seed $(SEED) --minutes $(MINUTES)

# After a change to the dependencies in pyproject.toml. Needs uv.
lock:
	uv pip compile --quiet --extra dev --generate-hashes --no-header --no-annotate \
		--python-version 3.11 pyproject.toml -o requirements.txt
