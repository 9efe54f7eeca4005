name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-24.04
    # The tests need Debian's packages, and root for namespaces, mounts and sandboxes.
    container:
      image: python:3.11-bookworm
      options: --privileged --init
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
      - run: bash .ci/run
