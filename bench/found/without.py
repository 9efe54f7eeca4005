"""The `winnow` command with some kinds of candidate left out of its search.

python -m bench.found.without late_messages,more_time minimize failure.trace -o minimal.trace

Without `strong_faults`, a sample is searched as a controller would be whose accident no rule fits.
"""

import sys
from collections.abc import Iterable
from functools import wraps
from unittest.mock import patch

from winnow.cli.main import main
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.passes import stages_for
from winnow.minimize.scheduler import Pass, Proposal, Stage
from winnow.minimize.workbench import Workbench

if __name__ == "__main__":
    left_out = sys.argv.pop(1).split(",")

    def the_others(bench: Workbench, lead: Trial, is_roomy: bool = False) -> list[Stage]:
        stages = stages_for(bench, lead, is_roomy)
        return [(words, [*map(filtered, passes)]) for words, passes in stages]

    def filtered(propose: Pass) -> Pass:
        @wraps(propose)
        def propose_the_others(bench: Workbench, lead: Trial) -> Iterable[Proposal]:
            proposals = () if propose.__name__ in left_out else propose(bench, lead)
            return (each for each in proposals if each.kind not in left_out)

        return propose_the_others

    if "strong_faults" in left_out:
        patch("winnow.minimize.outline.rewrites_of", return_value=()).start()
    with patch("winnow.minimize.search.stages_for", the_others):
        main()
