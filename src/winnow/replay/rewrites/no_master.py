"""Forces the mishap that the recording shows in the calls for a switch that has no master.

Its master either loses the switch for an instant, or gets it back after an outage. Meanwhile that
replica's requests or answers are lost, or somebody's announcements. Only one replica loses the
switch, so that no other news makes any calls.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from winnow.replay.graph import Edge
from winnow.replay.learn.mishaps import Mishap
from winnow.replay.rewrites.breaking import StoreTraffic, in_a_moment
from winnow.replay.rewrites.recording import FailedRun
from winnow.replay.rewrites.rewrite import Rewrite, after, before
from winnow.trace.scenarios.lines import Line


def forced_mishaps(recording: FailedRun) -> Iterator[Rewrite]:
    """A mishap that has changed the store is forced, and missed news only if there is no such."""
    mishaps = recording.mishaps if recording.has_lost_its_master else []
    stayed = [each for each in mishaps if each.has_stayed]
    for mishap in {each.sort: each for each in reversed(stayed or mishaps)}.values():
        yield from _forms_of(recording, mishap)


def _forms_of(recording: FailedRun, mishap: Mishap) -> Iterator[Rewrite]:
    traffic, news = StoreTraffic(recording, mishap.route), recording.stand_in_before(mishap.at_s)
    master, *rivals = range(recording.target.replicas)
    loss = Line("channel-reset", switch=recording.hurt_switch, replica=master)
    back = replace(loss, do="channel-up")

    def form(name: str, line: Line, losing: list[Line], giving_way: list[int]) -> Rewrite:
        """What a backup has got wrong shows only once those ahead of it have given way."""
        resets = in_a_moment(recording, [replace(loss, replica=each) for each in giving_way])
        outage = [replace(loss, do="channel-down")] if line is back else []
        # A channel may not stay down through a settle, so a wait lets the loss be handled.
        edges = tuple(Edge("wait", news.number, seconds=2 * recording.moment_s) for _ in outage)
        extras = *before(news.number, *outage), *after(news.number, *losing, *resets)
        part = recording.as_master_of(loss.switch, master)
        return Rewrite(name, (news.number,), extras, edges, (news.rewritten(line),), part=part)

    if mishap.sort == "left":
        yield form("lost-requests", loss, traffic.losing(traffic.requests, master), [])
    elif mishap.sort == "doubled":
        yield form("lost-answers", back, traffic.losing(traffic.answers, master), rivals)
    elif rivals:
        deaf = traffic.losing(traffic.announcements, rivals[0])
        yield form("deaf-rival", loss, deaf, rivals[1:])
        yield form("deaf-to-a-return", back, deaf, rivals)
        yield form("deaf-replica", back, traffic.losing(traffic.announcements, master), rivals)
