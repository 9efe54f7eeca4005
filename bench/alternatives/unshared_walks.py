"""The checker as it first was: every pair of hosts has a walk of its own, however long.

python -m bench.alternatives.unshared_walks [TOPOLOGY]

It is as quick on routed frames and lost on flooded ones. See journal/incremental-checking.md.
"""

import sys
from random import Random
from unittest.mock import patch

import networkx

from bench.fabric import Bench, measure_flooding
from winnow.fabric.checking import paths
from winnow.trace.topologies.topology_file import load_topology


def main(spec: str = "fat-tree:400") -> None:
    bench = Bench(load_topology(spec), Random())
    with patch.object(paths, "_MIN_STEPS_TO_LEAD", sys.maxsize):
        measure_flooding("a tree", bench, networkx.minimum_spanning_tree(bench.graph))


if __name__ == "__main__":
    main(*sys.argv[1:])
