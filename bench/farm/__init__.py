"""Figures of the farm. Each module runs with `python -m bench.farm.NAME`."""
