"""No one machine is trusted: not with its clock, nor with its key, nor once it has been revoked."""

from collections.abc import Iterator

from chaos.checks.order import clock
from chaos.checks.results import NEEDED
from chaos.history import ENDLESS, History, ReplayStarted, Spell, Submitted, Trespassed, unskewed


def a_night_lasts_its_time(history: History) -> Iterator[str]:
    """These were asked to last a month, so they can end only by being cancelled."""
    for job, status in history.final_statuses().items():
        if (
            status.night
            and status.target.startswith(ENDLESS)
            and status.state in ("done", "failed")
        ):
            yield f"night {job} was to last a month, and is {status.state}: {status.reason}"


def one_machine_certifies_nothing(history: History) -> Iterator[str]:
    """By the workers' own notes of when they started each replay, and not by the farm's word."""
    for spell in (each for each in history.of(Spell) if each.kind == "one-machine"):
        its_own = {
            (start.job, start.attempt)
            for start in history.of(ReplayStarted)
            if spell.began_s < unskewed(start.unix_s, spell.began_s) < spell.ended_s
        }
        for job, log in history.final_logs().items():
            for report in log.reports:
                count = sum((job, number) in its_own for number in report.attempts)
                if count >= NEEDED:
                    yield f"one machine made {count} of the five replays of a result of job {job}"


def users_can_submit_whatever_a_worker_uploads(history: History) -> Iterator[str]:
    for spell in (each for each in history.of(Spell) if each.kind == "hogged"):
        calls = [each.call for each in history.of(Submitted) if each.call.is_ok]
        if not any(spell.began_s < call.sent_s < call.answered_s < spell.ended_s for call in calls):
            yield f"no trace got in from {clock(spell.began_s)} to {clock(spell.ended_s)}"


def what_was_revoked_opens_nothing(history: History) -> Iterator[str]:
    for each in history.of(Trespassed):
        if each.was_let_in:
            yield f"at {clock(each.at_s)}, {each.what}"
