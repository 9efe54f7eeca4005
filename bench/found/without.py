"""The `winnow` command with some kinds of candidate left out of its search.

python -m bench.found.without late_messages,more_time minimize failure.trace -o minimal.trace
"""

import sys
from unittest.mock import patch

from winnow.cli.main import main
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.passes import passes_for
from winnow.minimize.scheduler import Pass
from winnow.minimize.workbench import Workbench

if __name__ == "__main__":
    left_out = sys.argv.pop(1).split(",")

    def the_others(bench: Workbench, lead: Trial) -> list[tuple[str, Pass]]:
        return [each for each in passes_for(bench, lead) if each[1].__name__ not in left_out]

    with patch("winnow.minimize.search.passes_for", the_others):
        main()
