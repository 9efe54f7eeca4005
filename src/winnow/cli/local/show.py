"""The command `winnow show`, which prints a summary of a trace or lists its records."""

import itertools
import math
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from winnow.cli.local.summary import doubt_lines, summary_fields, verdict_lines, warning_lines
from winnow.cli.output import example, finish, invocation, printable
from winnow.cli.trace_argument import TraceArgument
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input, Message, StateChange, Trace
from winnow.trace.file import read_trace
from winnow.trace.flaws import listing, suggestion
from winnow.trace.scenarios.lines import ACTIONS
from winnow.trace.targets.build import build_of
from winnow.trace.targets.layout import machines_in
from winnow.trace.words import counted, describe_length, describe_speed

if TYPE_CHECKING:
    from winnow.report.listing import Filter, ListedRecord

app = typer.Typer()

_KINDS = ("input", "settle", "openflow", "peer", "state", "connection")
_INPUTS_IN_SUMMARY = 20
_COUNTED = Message, Input, StateChange
_TYPES_IN_SUMMARY = 6


@app.command(
    epilog=example(
        "winnow show failure.trace",
        "winnow show failure.trace --switch 7 --type FLOW_MOD --inputs 120-",
        "winnow show failure.trace --kind input --kind state --time 2.5-3",
    )
)
def show(
    path: TraceArgument,
    # This adds every record to the summary. It is off because a trace can have 200,000. Turn it on
    # to read or search a whole trace. The gain was not measured, and the journal has no entry on
    # it.
    everything: Annotated[bool, typer.Option("--all", help="List every record.")] = False,
    switch: Annotated[list[int] | None, typer.Option(help="Only records of this switch.")] = None,
    replica: Annotated[list[int] | None, typer.Option(help="Only records of this replica.")] = None,
    kind: Annotated[
        list[str] | None, typer.Option(help=f"Only this kind: {listing(_KINDS, 'or')}.")
    ] = None,
    types: Annotated[
        list[str] | None,
        typer.Option("--type", help="Only this OpenFlow type, kind of input or state name."),
    ] = None,
    contains: Annotated[str, typer.Option(help="Only rows with this text.")] = "",
    inputs: Annotated[
        str, typer.Option(metavar="FIRST-LAST", help="Only these inputs, and what follows each.")
    ] = "",
    time: Annotated[
        str, typer.Option(metavar="FROM-TO", help="Only these seconds of the run.")
    ] = "",
    limit: Annotated[int | None, typer.Option(min=0, help="List at most this many.")] = None,
    # This adds the end of each log. It is off to keep the summary short. Turn it on to see a
    # controller's last words. The gain was not measured, and the journal has no entry on it.
    logs: Annotated[bool, typer.Option("--logs", help="Show how each log ends.")] = False,
) -> None:
    """Summarize a trace, or list its records.

    With any filter, it lists the records that pass all of them. Repeat a filter to allow several
    values. Either end of a range may be left out, as in --inputs 120-.
    """
    from winnow.report.listing import Filter, rows_of

    wanted = Filter(
        switches=frozenset(switch or ()),
        replicas=frozenset(replica or ()),
        kinds=frozenset(kind or ()),
        types=frozenset(name.lower() for name in types or ()),
        contains=contains,
        inputs=_parse_range(inputs, "--inputs"),
        time_s=_parse_range(time, "--time"),
    )
    trace = read_trace(path)
    _check_names(wanted, types or [], trace)
    result = _fields_of(trace)
    if everything or limit is not None or wanted != Filter():
        rows = itertools.islice(rows_of(trace, wanted), limit)
        if invocation.wants_json:
            result["records"] = list(rows)
        for row in rows:
            print(printable(_format_row(row)))
        lines = []
    else:
        lines = _summary_lines(trace, path)
    if logs:
        result["logs"] = trace.summary.log_tails
        for number, tail in enumerate(trace.summary.log_tails):
            lines += ["", f"The end of replica {number}'s log:", tail or "(empty)"]
    finish("\n".join(lines), result)


def _parse_range(text: str, option: str) -> tuple[float, float]:
    first, dash, last = text.partition("-")
    try:
        return float(first or -math.inf), float((last if dash else first) or math.inf)
    except ValueError as error:
        remedy = "write 10-20, 10-, -20 or 10"
        raise BadInputError(f'{option}: "{text}" is no range ({remedy})') from error


def _check_names(wanted: "Filter", types: list[str], trace: Trace) -> None:
    """Refuses a filter that names something which the trace cannot have, as it is a typing
    error.
    """
    target = trace.header.target
    for what, named, there in (
        ("switch", wanted.switches, trace.header.topology.switches),
        ("replica", wanted.replicas, machines_in(target, trace.header.topology)),
        ("kind", wanted.kinds, _KINDS),
    ):
        for name in named.difference(there):
            raise BadInputError(f"--{what}: there is no {what} {name} (it has {listing(there)})")
    known = [*target.protocol.classes, *ACTIONS, *(state.name for state in target.states)]
    for name in types:
        if name.lower() not in map(str.lower, known):
            raise BadInputError(f'--type: there is no type "{name}" ({suggestion(name, known)})')


def _fields_of(trace: Trace) -> dict[str, object]:
    header = trace.header
    return {
        **summary_fields(trace.summary),
        "target": header.target.name,
        "build": build_of(header.target),
        "replicas": header.target.replicas,
        "switches": len(header.topology.switches),
        "links": len(header.topology.links),
        "hosts": len(header.topology.hosts),
        "made_by": header.made_by,
        "seed": header.seed,
        "run_id": header.run_id,
        "attachments": list(trace.attachments),
    }


def _summary_lines(trace: Trace, path: Path) -> list[str]:
    from winnow.minimize.certificate import OLD_RESULT, is_old_result, read_certificate
    from winnow.report.listing import Filter, rows_of
    from winnow.report.router_words import in_routers_words
    from winnow.report.story import story_of

    header, summary = trace.header, trace.summary
    topology = header.topology
    started = datetime.fromtimestamp(header.started_unix_s, UTC)
    seed = "" if header.seed is None else f", seed {header.seed}"
    replicas = counted(header.target.replicas, "replica")
    machines = "a router for each switch" if header.target.routers else replicas
    lines = [
        f"Target    {header.target.name}, {machines}{describe_speed(summary.speed)}",
        f"Build     {build_of(header.target)}",
        f"Network   {counted(len(topology.switches), 'switch', 'switches')}, "
        f"{counted(len(topology.links), 'link')}, {counted(len(topology.hosts), 'host')}",
        f"Made by   {header.made_by}{seed}, at {started:%Y-%m-%d %H:%M:%S} UTC",
        f"Run       {counted(summary.events, 'event')} in {describe_length(summary)}, "
        f"with {summary.startup_s:.1f} s of start-up",
        *_count_lines(trace),
    ]
    if trace.attachments:
        lines.append(f"Attached  {', '.join(trace.attachments)}")
    if is_old_result(trace.attachments):
        lines.append(f"Note      {OLD_RESULT}")
    if certificate := read_certificate(trace.attachments):
        return [*lines, "", *warning_lines(summary), *story_of(trace, certificate, str(path))]
    inputs = list(rows_of(trace, Filter(kinds=frozenset(["input"]))))
    if inputs:
        is_cut = len(inputs) > _INPUTS_IN_SUMMARY
        lines += ["", "The last inputs (--kind input lists all):" if is_cut else "The inputs:"]
        lines += map(_format_row, inputs[-_INPUTS_IN_SUMMARY:])
    verdict = [*verdict_lines(summary), *doubt_lines(summary)]
    lines += ["", *warning_lines(summary), *verdict]
    return in_routers_words(lines, header.target, header.topology)


def _count_lines(trace: Trace) -> list[str]:
    from winnow.report.listing import classify

    titles = {"input": "Inputs", "openflow": "OpenFlow", "peer": "Peers", "state": "States"}
    counts: dict[str, Counter[str]] = {kind: Counter() for kind in titles}
    events = (each for each in trace.records if type(each) in _COUNTED)
    for (its_kind, its_type), count in Counter(map(classify, events)).items():
        counts[its_kind][its_type] = count
    lines = []
    for kind, title in titles.items():
        commonest = counts[kind].most_common(_TYPES_IN_SUMMARY)
        parts = [f"{count:,} {name}" for name, count in commonest if name]
        parts += ["..."] * (len(counts[kind]) > _TYPES_IN_SUMMARY)
        details = f" ({', '.join(parts)})" if parts else ""
        lines.append(f"{title:<10}{counts[kind].total():,}{details}")
    return lines


def _format_row(row: "ListedRecord") -> str:
    return f"{'#' + str(row.position):>8} {row.time_s:9.4f}  {row.text}"
