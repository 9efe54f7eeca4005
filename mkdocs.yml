# `make site` gathers the repository's pages in build/pages, so that their links work as they are.
site_name: Winnow
docs_dir: build/pages
site_dir: build/site
use_directory_urls: false  # so that it can be read from a disk
theme:
  name: readthedocs
  highlightjs: false  # it would come from the network
  navigation_depth: 2
extra_css: [docs/site.css]
validation:
  links: { anchors: warn }
  nav: { omitted_files: warn }
not_in_nav: |
  /journal/*
  /targets/*

nav:
  - Winnow: README.md
  - Tutorial: docs/tutorial.md
  - Guides:
      - docs/your-controller.md
      - docs/time.md
      - docs/several-processes.md
      - docs/images.md
      - docs/networks.md
      - docs/routers.md
      - docs/labs.md
      - docs/p4runtime.md
      - docs/policy.md
      - docs/farm.md
      - docs/nights.md
      - docs/morning.md
      - docs/debugging.md
      - docs/builds.md
      - docs/github.md
      - docs/python.md
      - docs/one-server.md
      - docs/operations.md
      - docs/sharing.md
  - Reference:
      - docs/reference.md
      - docs/farm-api.md
      - docs/invariants.md
      - docs/faults.md
      - docs/switch.md
      - docs/trace-format.md
      - docs/glossary.md
  - Explanation:
      - docs/method.md
      - docs/fuzzing.md
      - docs/replay.md
      - docs/minimization.md
      - docs/stronger-faults.md
      - docs/diagnosis.md
      - docs/testbed.md
      - docs/farm-design.md
      - docs/guarantees.md
      - docs/limits.md
      - docs/known-issues.md
      - docs/performance.md
      - docs/architecture.md
  - docs/case-studies/README.md
  - The project:
      - CONTRIBUTING.md
      - RECIPES.md
      - bench/README.md
      - bench/corpus/README.md
      - chaos/README.md
      - chaos/promises.md
      - The journal: journal/README.md
      - CHANGELOG.md
      - SECURITY.md
