"""No one machine is trusted: not with its clock, nor with its key, nor once it has been revoked."""

from collections import Counter
from collections.abc import Iterator

from chaos.checks.order import clock
from chaos.checks.results import NEEDED
from chaos.history import (
    ENDLESS,
    Exited,
    History,
    Inspected,
    ReplayStarted,
    Spell,
    Submitted,
    Trespassed,
    unskewed,
)


def a_night_lasts_its_time(history: History) -> Iterator[str]:
    """A night that was asked to last a month must not end unless it is cancelled."""
    for job, status in history.final_statuses().items():
        if (
            status.night
            and status.target.startswith(ENDLESS)
            and status.state in ("done", "failed")
        ):
            yield f"night {job} was to last a month, and is {status.state}: {status.reason}"


def one_machine_certifies_nothing(history: History) -> Iterator[str]:
    """No result may rest on three replays that were made while all workers had one key.

    When a replay started is taken from the workers' own notes, and not from the farm.
    """
    for spell in (each for each in history.of(Spell) if each.kind == "one-machine"):
        its_own = _started_during(history, spell)
        for job, log in history.final_logs().items():
            for report in log.reports:
                count = sum((job, number) in its_own for number in report.attempts)
                if count >= NEEDED:
                    yield f"one machine made {count} of the five replays of a result of job {job}"


def no_machine_makes_three_of_a_batch(history: History) -> Iterator[str]:
    """No machine may make three of a result's five replays, by the workers' own notes."""
    makers = {(each.job, each.attempt): each.worker for each in history.of(ReplayStarted)}
    for job, log in history.final_logs().items():
        for report in log.reports:
            sessions = filter(None, (makers.get((job, number)) for number in report.attempts))
            for machine, count in Counter(each.partition(".")[0] for each in sessions).items():
                if count >= NEEDED:
                    yield f"{machine} made {count} of the five replays of a result of job {job}"


def no_machine_checks_its_own_work(history: History) -> Iterator[str]:
    """While one machine is alone, no replay that it makes for a batch may come to count."""
    for spell in (each for each in history.of(Spell) if each.kind == "one-machine"):
        its_own = _started_during(history, spell)
        for look in history.of(Inspected):
            if look.log is None or look.call.answered_s > spell.ended_s:
                continue
            for row in look.log.attempts:
                has_counted = row.in_batch and row.outcome in ("reproduced", "missed")
                if has_counted and (look.job, row.number) in its_own:
                    yield f"attempt {row.number} of job {look.job} counted, with nobody to check it"


def _started_during(history: History, spell: Spell) -> set[tuple[str, int]]:
    return {
        (start.job, start.attempt)
        for start in history.of(ReplayStarted)
        if spell.began_s < unskewed(start.unix_s, spell.began_s) < spell.ended_s
    }


def users_can_submit_whatever_a_worker_uploads(history: History) -> Iterator[str]:
    for spell in (each for each in history.of(Spell) if each.kind == "hogged"):
        calls = [each.call for each in history.of(Submitted) if each.call.is_ok]
        if not any(spell.began_s < call.sent_s < call.answered_s < spell.ended_s for call in calls):
            yield f"no trace got in from {clock(spell.began_s)} to {clock(spell.ended_s)}"


def hostile_input_stops_no_node_and_no_user(history: History) -> Iterator[str]:
    """No node may end, and every coordinator must still take traces late in the attack."""
    calls = [each.call for each in history.of(Submitted) if each.call.coordinator != "command"]
    for spell in (each for each in history.of(Spell) if each.kind == "besieged"):
        for each in history.of(Exited):
            if spell.began_s < each.at_s < spell.ended_s:
                yield f"at {clock(each.at_s)} {each.machine} ended with status {each.status}"
        middle_s = (spell.began_s + spell.ended_s) / 2
        serving = {
            call.coordinator
            for call in calls
            if call.is_ok and middle_s < call.sent_s and call.answered_s < spell.ended_s
        }
        for coordinator in sorted({call.coordinator for call in calls} - serving):
            yield f"{coordinator} took no trace from {clock(middle_s)} to {clock(spell.ended_s)}"


def what_was_revoked_opens_nothing(history: History) -> Iterator[str]:
    for each in history.of(Trespassed):
        if each.was_let_in:
            yield f"at {clock(each.at_s)}, {each.what}"
