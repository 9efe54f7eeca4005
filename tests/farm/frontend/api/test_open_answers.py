"""Open bugs in what the API tells a token that may only read. Each test is expected to fail."""

import re

import httpx
from msgspec.structs import replace

from tests.farm.frontend.api.served import WITH_AN_OPERATOR, Served, served
from tests.farm.frontend.api.test_app import TRACE
from tests.farm.frontend.api.test_teams import _member
from tests.open_bugs import open_bug
from winnow.farm.client import Client
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.targets.target import TargetFile


def _read(farm: Served, path: str) -> httpx.Response:
    headers = {"Authorization": "Bearer r"}
    return httpx.get(farm.url + path, headers=headers, trust_env=False, timeout=60)


@open_bug("the gauges of jobs and bugs are of the token's team")
def test_the_gauge_of_jobs_is_of_the_whole_farm() -> None:
    with served(tokens=WITH_AN_OPERATOR) as farm:
        routing = _member(farm, "routing").client
        routing.status(routing.submit(TRACE).job or "")
        metrics = _read(farm, "/metrics").text
    assert sum(map(float, re.findall(r"(?m)^winnow_jobs\{.*\} (\S+)$", metrics))) == 1


@open_bug("only bundles and images are searched for git's credentials")
def test_no_reader_gets_a_token_that_an_earlier_release_put_among_a_traces_files() -> None:
    trace = parse_trace(TRACE)
    config = TargetFile(".git/config", b"url = https://ci:token@example.org/a")
    target = replace(trace.header.target, files=(*trace.header.target.files, config))
    data = encode_trace(replace(trace, header=replace(trace.header, target=target)))
    with served() as farm:
        saved = Client([farm.url], "s").submit(data).trace
        answer = _read(farm, f"/v1/traces/{saved}")
    assert answer.status_code == 403
