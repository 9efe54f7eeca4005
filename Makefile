PYTHON ?= $(shell command -v python3.11 || command -v python3)
BIN := .venv/bin
# Each test waits until the cores that it needs are free (tests/runner/).
TEST_JOBS ?= $(shell echo $$(( $$(nproc) * 5 / 4 )))

.PHONY: chaos collected costs demo dev dist install lint lock quick site test timekeeper

# The command, and only what it needs to run.
install: timekeeper .venv/installed

# The native parts: a library that flushes a controller's lines, and the program that skips time.
timekeeper:
	@$(MAKE) --silent -C src/winnow/testbed/processes/native || echo "Winnow will see only the \
	lines that a controller flushes: it needs a C compiler to see the others." >&2
	@$(MAKE) --silent -C src/winnow/testbed/clock/native || echo "Winnow will run in real time, \
	which is slower: its timekeeper needs Linux on x86-64 and a C compiler." >&2

.venv/installed: requirements.txt pyproject.toml Makefile
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --quiet --require-hashes --no-deps -r requirements.txt
	$(BIN)/pip install --quiet --no-deps --no-build-isolation --editable .
	$(BIN)/python -m compileall -q src
	touch $@

# The tools for changing Winnow as well.
dev: timekeeper .venv/dev-installed

.venv/dev-installed: requirements-dev.txt | .venv/installed
	$(BIN)/pip install --quiet --quiet --require-hashes --no-deps -r requirements-dev.txt
	touch $@

# A wheel, and the versions and hashes of all that it needs.
dist: install
	rm -rf dist build/lib
	$(BIN)/pip wheel --quiet --no-deps --no-build-isolation --wheel-dir dist .
	cp requirements.txt dist/

lint: dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Fast tests of every package: under a minute, on two cores too.
quick: dev
	$(BIN)/pytest --quiet --numprocesses 2 $$(grep -v '^#' tests/quick.txt)

test: dev
	$(MAKE) --jobs 2 --output-sync --no-print-directory lint collected
	$(BIN)/pytest --numprocesses $(TEST_JOBS) $(PYTEST_FLAGS)

# Compiles the tests once for all their processes. It follows the site, which copies their folders.
collected: site
	PYTHONDONTWRITEBYTECODE= $(BIN)/pytest --collect-only -qqq > /dev/null || true

# Runs every test, and notes the seconds and the cores that it took.
costs: dev
	$(BIN)/pytest --numprocesses $(TEST_JOBS) --record-costs

# The documents as a site, in build/site. It needs no network, and fails on a broken link.
# With --quiet, mkdocs would count no warning, and so pass a broken link.
site: dev
	rm -rf build/pages && mkdir -p build/pages
	cp -r --parents *.md LICENSE bench/README.md bench/corpus/README.md chaos/*.md docs journal targets deploy build/pages
	$(BIN)/mkdocs build --strict

# The main job from start to finish, on a farm on this machine, in about a minute.
demo: install
	$(BIN)/winnow demo --output out/demo

# Breaks a farm under load, and checks every promise. Run it as root to get every fault.
SEED ?= 1
MINUTES ?= 20
chaos: dev
	$(BIN)/python -m chaos --seed $(SEED) --minutes $(MINUTES)

# After a change to the dependencies in pyproject.toml. Needs uv.
LOCK := uv pip compile --quiet --generate-hashes --no-header --no-annotate --python-version 3.11
lock:
	$(LOCK) --extra dev --extra grpc pyproject.toml -o requirements-dev.txt
	$(LOCK) --extra checkout --constraint requirements-dev.txt pyproject.toml -o requirements.txt
