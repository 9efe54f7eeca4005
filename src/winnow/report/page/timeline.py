"""Chooses what the page's "Step by step" diagram shows: a lane for each replica or switch, and a
row for each event.
"""

from collections import Counter

from msgspec import Struct

from winnow.report.page.races import races_of
from winnow.report.why.blame import Blame
from winnow.report.why.happenings import Happening, ToldRun
from winnow.report.why.rows import (
    Mark,
    Row,
    RowMaker,
    Said,
    shortened,
    trim_folds,
    who_of,
    with_gaps,
)
from winnow.trace.events import Node
from winnow.trace.words import describe_node

MOST_SWITCH_LANES = 3
_MOST_ROWS = 110
_MOST_PERIODIC_LINES = 40
_MOST_FOLDED_CHARS = 250_000


class Lane(Struct, frozen=True):
    name: str
    short_name: str
    is_replica: bool


class Timeline(Struct, frozen=True):
    lanes: list[Lane]
    lane_of: dict[Node, int]  # any other switch is in the last lane
    master: int | None  # at first
    rows: list[Row]
    in_a_race: set[int]  # indexes of rows
    end_s: float
    periodic: int  # messages and log lines that were left out
    last_periodic: list[Said]  # the last of each kind from each sender


def timeline_of(run: ToldRun, switches: list[int], blame: Blame | None) -> Timeline:
    """Builds the diagram of a run's events for a bug's page, with a lane for each replica.

    The first three of `switches` get lanes of their own; if that list is empty, the busiest
    switches do.
    """
    races = races_of(run)
    remarks = {position: remark for race in races for position, remark in race.items() if remark}
    if blame and blame.writer and blame.writer.said.text.startswith("FLOW_"):
        verb = "writes" if blame.entry else "takes away"
        remarks[blame.writer.position] = f"this {verb} the entry"
    at_switches = (each for each in run.happenings if each.switch is not None)
    marks: dict[int, Mark] = {id(each): "suspect" for each in filter(run.is_suspect, at_switches)}
    maker = RowMaker(run)
    rows = with_gaps(maker.rows(run.happenings, marks, remarks), _MOST_ROWS)
    trim_folds(rows, _MOST_FOLDED_CHARS)
    index_of = {id(row): index for index, row in enumerate(rows)}
    in_a_race: set[int] = set()
    for race in races:
        marked = (id(maker.row_at[at]) for at in race if at in maker.row_at)
        if indexes := [index_of[each] for each in marked if each in index_of]:
            in_a_race.update(range(min(indexes), max(indexes) + 1))
    lanes, lane_of = _lanes(run, switches)
    periodic = [each for each in run.happenings if each.is_periodic and not each.is_changed]
    return Timeline(
        lanes=lanes,
        lane_of=lane_of,
        master=run.first_master,
        rows=rows,
        in_a_race=in_a_race,
        end_s=run.time_s(int(run.trace.summary.seconds * 1e6)),
        periodic=len(periodic),
        last_periodic=_last_of_each_kind(periodic, run),
    )


def _lanes(run: ToldRun, switches: list[int]) -> tuple[list[Lane], dict[Node, int]]:
    header = run.trace.header
    speaking = {node for each in run.happenings for node in (each.source, each.dest) if node < 0}
    replicas = sorted({*range(header.target.replicas), *(~node for node in speaking)})
    traffic = Counter(each.switch for each in run.happenings if not each.is_periodic)
    busy = [switch for switch, _ in traffic.most_common() if switch is not None]
    everyone = header.topology.switches
    chosen = [each for each in dict.fromkeys(switches or busy) if each in everyone]
    nodes = [*(~number for number in replicas), *sorted(chosen[:MOST_SWITCH_LANES])]
    lanes = [
        Lane(describe_node(node), f"r{~node}" if node < 0 else f"s{node}", node < 0)
        for node in nodes
    ]
    if len(everyone) > len(nodes) - len(replicas):
        lanes.append(Lane("the other switches", "…", False))
    return lanes, {node: lane for lane, node in enumerate(nodes)}


def _last_of_each_kind(periodic: list[Happening], run: ToldRun) -> list[Said]:
    """Gives the last heartbeat or poll of each kind.

    What the replicas keep telling each other often shows the state that they are stuck in.
    """
    kinds: dict[object, list[Happening]] = {}
    for each in periodic:
        kinds.setdefault((each.kind != "peer", each.type, min(each.source, 0)), []).append(each)
    lines = []
    for key in sorted(kinds, key=str)[:_MOST_PERIODIC_LINES]:
        alike = kinds[key]
        text = shortened(alike[-1].text or run.text_at(alike[-1].position), run.suspects)
        lines.append(Said(f"{who_of(alike)}, {len(alike):,} in all", text))
    return lines
