PYTHON ?= $(shell command -v python3.11 || command -v python3)
BIN := .venv/bin
# A test may run three controller replicas beside Winnow, so each gets four cores.
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))

.PHONY: install lint test lock demo

install: .venv/installed

.venv/installed: requirements.txt pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --quiet --require-hashes --no-deps -r requirements.txt
	$(BIN)/pip install --quiet --no-deps --no-build-isolation --editable .
	touch $@

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

test: lint
	$(BIN)/pytest --numprocesses $(TEST_JOBS) $(PYTEST_FLAGS)

# Fuzzes the sample controller with its bugs switched on. Status 1 is the violation that we want.
demo: install
	mkdir -p out
	$(BIN)/winnow fuzz targets/kestrel/buggy.toml --topology fat-tree:16 -o out/demo.trace; test $$? = 1
	$(BIN)/winnow show out/demo.trace

# After a change to the dependencies in pyproject.toml. Needs uv.
lock:
	uv pip compile --quiet --extra dev --generate-hashes --no-header --no-annotate \
		--python-version 3.11 pyproject.toml -o requirements.txt
