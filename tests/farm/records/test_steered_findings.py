from types import SimpleNamespace
from typing import cast

import pytest
from msgspec.structs import replace

from bench.farm.standin import TARGET, TOPOLOGY, Planted, standin_trace
from tests.minimize.planted import Bug
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.packs.checking import require_fuzzed_by
from winnow.trace.errors import BadInputError
from winnow.trace.file import Cover, parse_cover
from winnow.trace.seeds import STEERING, Seed


def _hand_in_with(seed: str) -> None:
    header = parse_cover(standin_trace(Planted(Bug(5, ()), 1.0), "look", "run")).header
    header = replace(header, made_by="fuzz", topology=TOPOLOGY, seeds=(Seed(seed, (7,)),))
    cover = cast(Cover, SimpleNamespace(header=header, attachments={}))
    require_fuzzed_by([CampaignPlan(TARGET, TOPOLOGY)], cover, is_their_build=True)


def test_the_farm_takes_a_steered_runs_failure_but_none_with_a_seed_that_no_fuzzer_draws() -> None:
    _hand_in_with(STEERING)
    with pytest.raises(BadInputError, match="not a run of what its job fuzzes"):
        _hand_in_with("LD_PRELOAD")
