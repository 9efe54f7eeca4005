from msgspec.structs import replace

from tests.minimize.test_certificate import CLAIM
from tests.report.examples import trace_of
from winnow.report.story import story_of
from winnow.trace.topologies.topology import HostStart


def test_a_result_tells_of_hosts_that_start_elsewhere() -> None:
    moved = replace(CLAIM, subsequence=replace(CLAIM.subsequence, starts=(HostStart("h1", 2, 9),)))
    told = ["\n".join(story_of(trace_of(), each, "result")) for each in (CLAIM, moved)]
    assert ["h1 at port 2:9" in each for each in told] == [False, True]
