import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.minimize.planted import ANOTHER
from tests.minimize.test_certificate import CLAIM
from tests.report.examples import CRASH, CUT, result_of, trace_of
from winnow import api
from winnow.minimize.certificate import CERTIFICATE, CertificateError, audit_log, verified
from winnow.minimize.entries import Rate, has_missed_by_chance
from winnow.replay.attempt import ATTEMPT, Attempt, Tally
from winnow.replay.history import Habits
from winnow.replay.plan import PLAN, ReplayPlan, whole_of
from winnow.report.page.explanation import explain, explain_result
from winnow.report.page.render import page_of
from winnow.report.story import rate_in_words, story_of
from winnow.testbed.gate.player import Cue
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.topologies.topology import HostStart, Link


def test_a_result_tells_of_hosts_that_start_elsewhere() -> None:
    moved = replace(CLAIM, subsequence=replace(CLAIM.subsequence, starts=(HostStart("h1", 2, 9),)))
    told = ["\n".join(story_of(trace_of(), each, "result")) for each in (CLAIM, moved)]
    assert ["h1 at port 2:9" in each for each in told] == [False, True]


@pytest.mark.parametrize(("a_port", "is_of_both"), [(None, True), (9, False)])
def test_a_result_says_that_an_input_takes_down_both_of_two_parallel_links(
    a_port: int | None, is_of_both: bool
) -> None:
    trace = trace_of(Line("link-down", a=1, b=3, a_port=a_port))
    topology = trace.header.topology
    doubled = replace(topology, links=(*topology.links, Link(3, 9, 1, 9)))
    told = story_of(replace(trace, header=replace(trace.header, topology=doubled)), CLAIM, "result")
    assert ("[all 2 links between them]" in "".join(told)) == is_of_both


def _result_that_ends_early(whole_runs: int) -> bytes:
    """Of three inputs, the last of which only so many of its five replays reach."""
    lines = (CRASH, CUT, Line("link-up", a=1, b=3))
    cues = (*(Cue(line, at) for at, line in enumerate(lines)), Cue(SETTLE, is_last=True))
    plan = ReplayPlan(cues, (), Habits(0.01, 2.0, True, False), None)
    short, whole = (
        replace(trace_of(*lines[:count]), attachments={PLAN: msgpack.encode(plan)})
        for count in (2, 3)
    )
    return result_of(short, last=whole if whole_runs else None, inputs=3)


def test_a_story_has_every_input_of_its_certificate_though_its_runs_ended_early() -> None:
    checked = verified(parse_trace(_result_that_ends_early(whole_runs=0)))
    told = "\n".join(story_of(checked.result, checked.certificate, "result"))
    for words in ("Inputs (3 of", "2  link 1-3 comes up", "In 5 of the 5 replays that failed"):
        assert words in told
    page = explain_result(checked)
    assert (page.inputs, len(page.steps), len(api.inputs_of(checked.result))) == (3, 3, 3)


def test_a_result_shows_the_replay_that_got_furthest() -> None:
    assert parse_trace(_result_that_ends_early(whole_runs=1)).summary.inputs == 3


def test_a_replay_of_it_that_gets_further_passes_its_audit() -> None:
    result = parse_trace(_result_that_ends_early(whole_runs=0))
    further = verified(parse_trace(_result_that_ends_early(whole_runs=1)))
    log = replace(further.logs[5], header=replace(further.logs[5].header, run_id="fresh"))
    attempt = replace(further.certificate.attempts[4].attempt, run_id="fresh")
    log = replace(log, attachments={ATTEMPT: msgpack.encode(attempt)})
    audit_log(result, whole_of(result), attempt, encode_trace(log), None)


@pytest.mark.parametrize(
    ("rate", "is_told"), [(Rate(3, 3), False), (Rate(12, 12), False), (Rate(9, 12), True)]
)
def test_a_rate_is_told_only_if_it_can_have_the_batch_in_it(rate: Rate, is_told: bool) -> None:
    assert (CLAIM.reproduced, bool(rate_in_words(replace(CLAIM, rate=rate)))) == (3, is_told)


def test_each_rate_says_which_clock_it_came_from() -> None:
    (told,) = rate_in_words(replace(CLAIM, rate=Rate(6, 9), skipping_rate=Rate(7, 7)))
    assert "6 of 9 replays in real time" in told
    assert "With idle time skipped, it came back in 7 of 7" in told


def test_an_early_result_says_how_little_its_few_replays_show_of_its_rate() -> None:
    early = replace(CLAIM, rate=Rate(5, 5), is_early=True)
    assert "in 55% of its replays could have done as well" in rate_in_words(early)[0]
    assert "hardly" not in rate_in_words(replace(early, skipping_rate=Rate(9, 9)))[0]


def test_a_page_does_not_rule_timing_out_for_a_result_that_repeats() -> None:
    told = replace(explain(parse_trace(result_of(trace_of()))), orderings=[], has_a_burst=False)
    assert told.proof
    repeated = replace(told, proof=replace(told.proof, repeat=18))
    assert "timing does not matter" not in page_of(repeated, "result")


def test_only_its_own_unexplained_misses_make_a_result_random() -> None:
    hit, miss = Attempt("reproduced", ""), Attempt("missed", "")
    lost_its_order, cut_short = (
        replace(miss, tally=Tally(given_up=1)),
        replace(miss, violation=ANOTHER),
    )
    assert has_missed_by_chance([hit] * 9 + [miss] * 2)
    for misses in ([], [miss], [miss, lost_its_order, cut_short]):
        assert not has_missed_by_chance([hit] * 9 + misses)


def test_a_result_of_the_first_version_is_called_old_and_can_still_be_read() -> None:
    old = replace(trace_of(), attachments={"plan": b"", CERTIFICATE: b"\x81\xa1a\x01"})
    with pytest.raises(CertificateError, match=r"a result of Winnow 0\.1"):
        verified(old)
    assert (explain(old).inputs, explain(old).proof) == (2, None)


def test_a_result_that_may_be_another_bug_says_so_in_its_story_and_on_its_page() -> None:
    doubt = "This may be another bug than the recorded one"
    checked = verified(parse_trace(result_of(trace_of())))
    checked = replace(checked, certificate=replace(checked.certificate, doubt=doubt))
    assert doubt in story_of(checked.result, checked.certificate, "result")
    assert doubt in page_of(explain_result(checked), "result")


def test_every_result_says_in_its_story_and_on_its_page_that_two_bugs_may_look_alike() -> None:
    checked = verified(parse_trace(result_of(trace_of())))
    assert "two bugs may look alike" in " ".join(story_of(checked.result, checked.certificate, "a"))
    assert "two bugs may look alike" in page_of(explain_result(checked), "result")
