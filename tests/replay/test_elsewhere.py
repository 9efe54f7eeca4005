"""A replay is the recorded bug if it shows the same mistake, wherever the harm shows."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.diagnosis.runs import DOWN, ELSEWHERE, ROUND_IT, Run
from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.record import Diagnosis, difference, may_be_a_new_bug
from winnow.diagnosis.wording import sentence_of
from winnow.minimize.certificate import CertificateError, audit_log, build_result, verify
from winnow.minimize.entries import Certificate, NumberedAttempt, Original
from winnow.replay.attempt import ATTEMPT, Attempt, Subsequence
from winnow.replay.elsewhere import RecordedMistake, ends_as_recorded
from winnow.trace.events import NO_CAUSE, Fate, Message, MessageRoute, Trace
from winnow.trace.file import encode_trace
from winnow.trace.sameness import harm_of, liberty_in_words, same_violation
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target import Target
from winnow.trace.violation import Hop, Violation, Witness

RESET = Line("channel-reset", replica=1)
ON_THE_LINK = Witness("dead-link", "link 1-3", "", ("h1", "h3"), (Hop(3, 3),), made_by=0)
TURNED_BACK = Witness("ingress-port", "switch 2", "", ("h1", "h3"), (Hop(3, 3), Hop(2, 1)))
BACK_TO_3 = 1  # a port of switch 2
TARGET = Target("c", ("true",), replicas=3)


def out_of_touch(*lines: Line) -> Run:
    return Run().do(*lines).log("connection", "lost again")


def counted(replay: Run, witness: Witness = TURNED_BACK) -> bool:
    """In the recording no switch is rerouted. In the replay only the first one is."""
    recording = out_of_touch(DOWN, RESET).trace(ON_THE_LINK)
    trace = replay.write(BACK_TO_3, switch=2).write(ROUND_IT).trace(witness)
    return ends_as_recorded(
        Violation("blackhole", (ON_THE_LINK,)), lambda: diagnose(recording), trace
    )


def test_another_harm_after_the_same_missed_news_counts_only_in_a_stored_result() -> None:
    recording = out_of_touch(DOWN, RESET).trace(ON_THE_LINK)
    replay = out_of_touch(DOWN, RESET).write(BACK_TO_3, switch=2).write(ROUND_IT)
    assert not RecordedMistake(recording).shown_elsewhere(replay.trace(TURNED_BACK))
    assert counted(out_of_touch(DOWN, RESET))


def test_another_harm_counts_if_the_calls_to_the_store_show_the_same_missed_news_too() -> None:
    mistake = RecordedMistake(out_of_touch(DOWN, RESET).trace(ON_THE_LINK))
    for lines, counts in (((DOWN, RESET), True), ((RESET, replace(ELSEWHERE, a=1)), False)):
        replay = out_of_touch(*lines).write(BACK_TO_3, switch=2).write(ROUND_IT).trace(TURNED_BACK)
        assert bool(mistake.shown_elsewhere(replay, lambda _: True)) == counts


def test_another_harm_of_the_same_disagreement_counts_and_the_verdict_says_so() -> None:
    lost = replace(TURNED_BACK, kind="no-port", place="port 2:99")
    run = Run(master=None).do(RESET).log("root", "s2", replica=1)
    mistake = RecordedMistake(run.write(99, switch=2).write(ROUND_IT, replica=1).trace(lost))
    recorded = Violation("blackhole", (lost,))
    seen = mistake.shown_elsewhere(among_equals(1).trace(TURNED_BACK))
    assert seen and same_violation(recorded, seen)
    assert not same_violation(recorded, replace(seen, witnesses=(TURNED_BACK,)))
    assert not same_violation(replace(recorded, witnesses=(ON_THE_LINK,)), seen)
    assert not mistake.shown_elsewhere(among_equals(0).trace(TURNED_BACK))
    told = liberty_in_words(lost, seen.witnesses[0])
    assert "no-port at port 2:99" in told and "ingress-port at switch 2" in told


def test_another_harm_counts_for_nothing_after_other_news_or_with_no_replica_out_of_touch() -> None:
    assert not counted(out_of_touch(RESET, replace(ELSEWHERE, a=1)))
    assert not counted(out_of_touch(DOWN))


def test_another_harm_counts_for_nothing_with_an_upset_or_a_loss_that_was_not_recorded() -> None:
    assert not counted(out_of_touch(DOWN, RESET).log("session", "left"))
    assert not counted(out_of_touch(DOWN, RESET).lose_role_request(2))


def test_another_harm_counts_for_nothing_if_a_correct_controller_would_have_done_it() -> None:
    assert not counted(out_of_touch(DOWN, RESET), replace(TURNED_BACK, is_unheard=True))


def among_equals(second_writer: int, root: str = "s2") -> Run:
    run = Run(master=None).do(RESET).log("root", root, replica=1)
    return run.write(BACK_TO_3, switch=2).write(ROUND_IT, replica=second_writer)


def test_a_disagreement_is_blamed_only_if_the_harm_needs_the_writes_of_both_sides() -> None:
    mixed, of_one = (among_equals(writer).ending_in(TURNED_BACK) for writer in (1, 0))
    assert sentence_of(mixed).startswith('Replicas that disagree on "root"')
    assert not of_one.disputed and not among_equals(1, "s1").ending_in(TURNED_BACK).disputed
    assert "disagree" in difference(mixed, of_one) and "disagree" in difference(of_one, mixed)


def test_a_forced_deadlock_is_another_bug_if_its_replicas_retry_other_requests() -> None:
    def stuck(*messages: bytes) -> Diagnosis:
        run, route = Run().do(RESET), MessageRoute("raft", "db", "db", 0, is_reply=False)
        trace = run.trace(Witness("command", "no leader", ""), "available")
        sent = (Message(10**7, ~0, ~1, it, NO_CAUSE, Fate.DELIVERED, route) for it in messages * 3)
        diagnosis = diagnose(replace(trace, records=[*trace.records, *sent]))
        assert diagnosis
        return diagnosis

    recorded = stuck(b"vote for beef", b"let me join")
    assert not may_be_a_new_bug(recorded, stuck(b"vote for cafe"))
    assert "leave" in may_be_a_new_bug(recorded, stuck(b"let me leave"))
    assert may_be_a_new_bug(stuck(), recorded)


def result_with(replay: Run, note: str) -> tuple[Trace, Certificate, dict[int, bytes]]:
    """A recording, and five logs of this replay that claim to show its bug in another place."""
    recording = out_of_touch(DOWN, RESET).trace(ON_THE_LINK)
    shown = replace(TURNED_BACK, stands_for=note)
    run, kept = replay.write(BACK_TO_3, switch=2).write(ROUND_IT).trace(shown), Subsequence((0, 1))
    claims, logs = [], {}
    for number in range(5):
        hit = Attempt("reproduced", kept.identity(), f"{number}", violation=run.summary.violation)
        header, attached = (
            replace(run.header, run_id=hit.run_id, target=TARGET),
            {ATTEMPT: msgpack.encode(hit)},
        )
        logs[number] = encode_trace(replace(run, header=header, attachments=attached))
        claims.append(NumberedAttempt(number, hit))
    original = Original(
        "0" * 32, 2, 0, 4, Violation("blackhole", (ON_THE_LINK,)), mistake=diagnose(recording)
    )
    recording = replace(recording, header=replace(recording.header, target=TARGET))
    return recording, Certificate(kept, 0, tuple(claims), (), original), logs


def test_a_certificate_of_the_same_mistake_in_another_place_verifies() -> None:
    recording, certificate, logs = result_with(out_of_touch(DOWN, RESET), harm_of(ON_THE_LINK))
    assert verify(build_result(certificate, logs)) == certificate
    audit_log(recording, certificate.subsequence, certificate.attempts[0].attempt, logs[0])


def test_a_log_that_only_notes_the_recorded_harm_fails_verifying_and_auditing() -> None:
    another_mistake = out_of_touch(DOWN, RESET).log("session", "left")
    recording, certificate, logs = result_with(another_mistake, harm_of(ON_THE_LINK))
    with pytest.raises(CertificateError, match="does not end in the recorded violation"):
        build_result(certificate, logs)
    with pytest.raises(CertificateError, match="does not end in the recorded violation"):
        audit_log(recording, certificate.subsequence, certificate.attempts[0].attempt, logs[0])
