"""Coordinators of two formats never answer beside each other."""

import asyncio
from pathlib import Path

import httpx
import pytest

from bench.farm.rig import local_farm, wait_until
from bench.farm.standin import Planted, standin_trace
from tests.farm.protocol.next_release import next_format
from tests.minimize.planted import Bug
from winnow.farm.client import Client
from winnow.farm.operate import readiness

PATIENCE_S = 120


def test_the_earlier_coordinators_have_stopped_when_a_later_one_first_answers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    trace = standin_trace(Planted(Bug(10, (frozenset({3}),)), 0.05), "look", "run")
    with local_farm(workers=0) as rig:
        job = str(rig.client.submit(trace).job)
        before = rig.client.cancel(job)  # so that nobody has anything further to write
        config, (first, *others) = rig.farm.config(), rig.nodes("coordinator")
        token = config.token("submit")

        def status_at(url: str) -> int | None:
            headers = {"Authorization": f"Bearer {token}"}
            try:
                return httpx.get(f"{url}/v1/jobs/{job}", headers=headers).status_code
            except httpx.TransportError:
                return None

        monkeypatch.setenv("PYTHONPATH", str(next_format(tmp_path)))
        rig.farm.retire([first])
        rig.farm.start([first])
        wait_until(lambda: status_at(config.urls[0]) == 200, PATIENCE_S)
        assert 200 not in map(status_at, config.urls[1:])
        wait_until(lambda: not any(node.alive for node in others), PATIENCE_S)
        assert all("upgrade it" in rig.farm.log_of(node.name).read_text() for node in others)

        asyncio.run(readiness.bring_up(rig.farm, rig.farm.plan(0)))
        assert [Client([url], token).status(job) for url in config.urls] == [before] * 3
        logs = "".join(rig.farm.log_of(it.name).read_text() for it in rig.nodes("coordinator"))
        assert logs.count("the farm is upgraded") == 1
