"""A minimized trace, told as a story: what was done, in which order, and what broke."""

import shlex
from collections.abc import Sequence
from itertools import dropwhile
from math import comb

from msgspec.structs import replace

from winnow.minimize.certificate import CERTIFICATE
from winnow.minimize.entries import Certificate
from winnow.replay.plan import as_played, stored_plan
from winnow.report.orderings import has_a_burst, orderings_in_words
from winnow.report.router_words import in_routers_words
from winnow.trace.events import Input, Settle, Trace
from winnow.trace.flaws import listing
from winnow.trace.outcome import Reason
from winnow.trace.sameness import liberty_in_words
from winnow.trace.scenarios.rounds import start_of_last_round, undoing_of
from winnow.trace.seeds import STEERING, Seed
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Witness
from winnow.trace.words import (
    counted,
    describe_evidence,
    describe_line,
    describe_speed,
    describe_violation,
)

_LAST_LINES_COMPARED = 2  # a complaint, and the farewell that may follow it
_REPLAYS_TO_MEASURE = 12
_CHANCE_OF_LUCK = 0.05
_ONE_SAMPLE = (
    "An earlier release certified it so. Five replays with one seed are one sample, and this "
    "release would not: `winnow minimize` tries to certify it with fresh seeds."
)


def story_of(result: Trace, certificate: Certificate, file_name: str) -> list[str]:
    """Gives the lines that `winnow minimize` and `winnow show` print about a minimized trace.

    Inputs keep the numbers that they have in the original trace.
    """
    original = certificate.original
    switches = len(result.header.topology.switches)  # none, if the controller brings its own
    where = f", on {counted(switches, 'switch', 'switches')}" if switches else ""
    orderings = orderings_in_words(result)
    violation = result.summary.violation or original.violation
    mistake = certificate.mistake
    path = shlex.quote(file_name)
    lines = [
        f"Inputs ({certificate.inputs} of {original.inputs:,}{where}):",
        *(_input_lines(result) if certificate.inputs else ["  none: it happens at start-up"]),
        *(f"  {each}" for each in early_hits_in_words(certificate)),
        *(f"  {each}" for each in starts_in_words(certificate, result)),
        *(f"  {each}" for each in rounds_in_words(certificate, result)),
        "",
        "Order and timing:" if orderings else _without_orderings(result),
        *(f"  - {ordering}" for ordering in orderings),
        "",
        "Violation:",
        f"  {describe_violation(violation)}",
        *(f"  {part}" for part in describe_evidence(violation.witnesses[0])),
        *(["", "The controller's mistake:", f"  {mistake}."] if mistake else []),
        "",
        f"It reproduced in {certificate.reproduced} of {len(certificate.attempts)} fresh replays"
        f"{describe_speed(original.speed)}.",
        *rate_in_words(certificate),
        *claim_in_words(certificate),
        *filter(None, [certificate.doubt]),
        f"  Replay it:        winnow replay {path}",
        f"  Check the proof:  winnow verify {path}",
        f"  Make it a test:   winnow export {path} --format scenario",
    ]
    return in_routers_words(lines, result.header.target, result.header.topology)


def claim_in_words(certificate: Certificate) -> list[str]:
    """Says what a certificate shows, and what no replay of a black box can."""
    recorded = certificate.original.violation.witnesses[0]
    hits = (each.attempt for each in certificate.attempts if each.attempt.outcome == "reproduced")
    seen = [each.violation.witnesses[0] for each in hits if each.violation]
    last_lines = {*map(_last_lines, seen)}
    claim = [
        "That shows the same violation as far as can be seen from outside, where two bugs may look "
        "alike. So check a fix against the original trace too."
    ]
    claim += sorted({liberty_in_words(recorded, each) for each in seen} - {""})[:1]
    if last_lines and _last_lines(recorded) not in last_lines:
        claim.append(
            f"The recorded log ended with {_last_lines(recorded)}, and a replay's with "
            f"{min(last_lines)}. If those are two crashes, declare a `crash_name`."
        )
    return claim


def _last_lines(crash: Witness) -> str:
    lines = crash.last_words.new_lines[:_LAST_LINES_COMPARED] if crash.last_words else ()
    return " and ".join(f'"{line}"' for line in reversed(lines)) or "nothing new"


def steps_of(trace: Trace) -> list[Input | Settle]:
    """Lists the trace's inputs, and its waits for the network to go quiet.

    If the run of a minimized trace failed early, the planned steps that it never reached are added
    at the end. Of a replay with several rounds, only the last is listed.
    """
    records = trace.records[start_of_last_round(trace.records) :]
    steps = [each for each in records if type(each) is Input or type(each) is Settle]
    plan, reached = stored_plan(trace), {each.number for each in steps if isinstance(each, Input)}
    cues = as_played(plan).cues if plan and CERTIFICATE in trace.attachments else ()
    for cue in dropwhile(lambda cue: cue.number is None or cue.number in reached, cues):
        if cue.number is None:
            steps.append(Settle(0, cue.line, 0, cue.master))
        else:
            steps.append(Input(0, cue.number, cue.line, cue.master, changed=False))
    return steps


def early_hits_in_words(certificate: Certificate) -> list[str]:
    hits = [each.attempt for each in certificate.attempts if each.attempt.outcome == "reproduced"]
    last = max(certificate.subsequence.inputs, default=None)
    earlier = {None, *certificate.subsequence.inputs} - {last}
    early = sum(it.violation is not None and it.violation.after_input in earlier for it in hits)
    told = (
        f"In {early} of the {len(hits)} replays that failed, that was before input {last} went in."
    )
    return [told] if early else []


def starts_in_words(certificate: Certificate, result: Trace) -> list[str]:
    """Says which hosts start at another port than in the original trace, and which random seeds the
    minimized trace needs. No input shows these, and yet the failure may depend on them.
    """
    hosts = {host.name for host in result.header.topology.hosts}  # others went with their switch
    starts = [each for each in certificate.subsequence.starts if each.host in hosts]
    places = ", ".join(f"{each.host} at port {each.switch}:{each.port}" for each in starts)
    lines = [f"Hosts start elsewhere than in the original: {places}."] if starts else []
    named = plan.seeds if (plan := stored_plan(result)) else ()
    if plan and plan.repeat == 1 and (part := as_played(plan).part):
        what = f'last logged "{part.logged}"' if part.logged else None
        what = what or f"is master of switch {part.master_of}"
        lines.append(f"Replica {part.replica} is the one that {what} when the inputs begin.")
    return lines + seeds_in_words(named, certificate)


def seeds_in_words(seeds: Sequence[Seed], certificate: Certificate) -> list[str]:
    """Says what a result of an earlier release rests on, if all its replays had these seeds."""
    lines = [f"The controller starts with {seed}." for seed in seeds if seed.name != STEERING]
    lines += [_steering_in_words(it, certificate) for it in seeds if it.name == STEERING]
    return [*lines, _ONE_SAMPLE] if lines else []


def _steering_in_words(seed: Seed, certificate: Certificate) -> str:
    rate, without = certificate.unsteered_rate, "These inputs were not replayed without it."
    if rate and rate.replays:
        without = f"Without it, these inputs failed in {rate.hits} of {rate.replays} replays."
    return f"The order of messages and the random numbers follow the seed {seed}. {without}"


def rounds_in_words(certificate: Certificate, result: Trace) -> list[str]:
    """Says which inputs the original does not have, and whether they all are played repeatedly."""
    plan = stored_plan(result)
    cues = as_played(plan).cues if plan else ()
    added = plan.extra_inputs if plan else []
    which = f"input{'s' * (len(added) > 1)} {listing(added)}"
    told = [f"Winnow added {which} in place of orderings, and counts each as one."] * bool(added)
    if (repeat := certificate.subsequence.repeat) == 1:
        return told
    told.append(f"These inputs are played up to {repeat} times, with other replicas and waits.")
    groups = undoing_of((cue.line for cue in cues), result.header.topology)
    if undoing := "; ".join(describe_line(line) for group in groups for line in group):
        told.append(f"Between two rounds: {undoing}.")
    rounds = sum(each.attempt.rounds for each in certificate.attempts)
    failed = certificate.reproduced
    told.append(f"Of the {rounds} rounds that the five replays played, {failed} failed.")
    if rate := certificate.round_rate:
        told.append(f"The first round alone failed in {rate.hits} of {rate.replays} replays.")
    return told


def rate_in_words(certificate: Certificate) -> list[str]:
    """Returns sentences on how often a minimized trace reproduced its bug, beyond the five replays
    that certify it. Replays in real time and those that skipped idle time are counted apart.

    If the bug comes back only by chance, a second paragraph says so.
    """
    rate, skipping, told = certificate.rate, certificate.skipping_rate, []
    misses = len(certificate.attempts) - certificate.reproduced
    # The search leaves a candidate's first hit out of its rate, and that may have been one of five.
    has_the_five = rate.hits >= certificate.reproduced and rate.replays - rate.hits >= misses
    if has_the_five and rate.replays > len(certificate.attempts):
        clock = " in real time" if skipping else ""  # an old certificate counted both together
        told.append(
            f"It came back in {rate.hits} of {rate.replays} replays{clock}, those five among them."
        )
    if skipping and skipping.replays:
        told.append(
            f"With idle time skipped, it came back in {skipping.hits} of {skipping.replays} "
            "replays. About one in three of those shared its core with a busy loop."
        )
    if floods := sum(each.attempt.cause is Reason.FLOOD for each in certificate.replaced):
        told.append(f"In {counted(floods, 'more replay')}, the controller flooded instead.")
    if certificate.is_early:
        told.append("The search had not ended, so an input, ordering or seed here may be needless.")
        told += _unmeasured_rate(certificate)
    by_chance = (
        "It missed with its orderings kept, and no other order made it dependable. So it is random "
        "inside the controller, or rests on a race that does not show from outside."
    )
    return [*filter(None, [" ".join(told)]), *[by_chance] * certificate.is_random]


def _unmeasured_rate(certificate: Certificate) -> list[str]:
    """Says how low the rate may be, if the replays were too few to call a result dependable."""
    rates = [*filter(None, (certificate.rate, certificate.skipping_rate))]
    hits, replays = sum(each.hits for each in rates), sum(each.replays for each in rates)
    if not 0 < replays < _REPLAYS_TO_MEASURE:
        return []
    return [
        "Its rate has hardly been measured: one that comes back in "
        f"{_least_rate(hits, replays):.0%} of its replays could have done as well."
    ]


def _least_rate(hits: int, replays: int) -> float:
    """The lowest rate, in steps of 5%, at which so many hits would be no great luck."""

    def chance(rate: float) -> float:
        counts = range(hits, replays + 1)
        return sum(comb(replays, it) * rate**it * (1 - rate) ** (replays - it) for it in counts)

    rates = (percent / 100 for percent in range(0, 100, 5))
    return next((rate for rate in rates if chance(rate) >= _CHANCE_OF_LUCK), 1.0)


def _without_orderings(result: Trace) -> str:
    if has_a_burst(result):
        return "No ordering is needed. Inputs with no settle between them go in at one instant."
    return "No ordering of messages is needed."


def _input_lines(result: Trace) -> list[str]:
    lines: list[str] = []
    has_settled = False
    for record in steps_of(result):
        if isinstance(record, Settle):
            has_settled = bool(lines)
        else:
            if has_settled:
                lines.append(f"{'':>8}  (the network settles)")
            lines.append(f"{record.number:>8}  {_describe(record, result.header.topology)}")
            has_settled = False
    return lines


def _describe(record: Input, topology: Topology) -> str:
    # What it waits for, if anything still, is among the orderings.
    line = replace(record.line, wait_s=0.0, after=None, alias=None)
    remarks = ["the master"] if line.replica is not None and line.replica == record.master else []
    links = sum({link.a, link.b} == {line.a, line.b} for link in topology.links)
    remarks += [f"all {links} links between them"] if links > 1 and line.a_port is None else []
    remarks += [line.id] if line.id else []
    return describe_line(line) + "".join(f" [{remark}]" for remark in remarks)
