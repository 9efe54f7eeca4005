"""Describes how a run ended, in words and as JSON, for `record`, `fuzz` and `show`."""

from winnow.trace.events import Summary
from winnow.trace.words import describe_evidence, describe_violation

_WITNESSES_SHOWN = 3
_WARNINGS_SHOWN = 10


def summary_fields(summary: Summary) -> dict[str, object]:
    violation = summary.violation
    return {
        "outcome": summary.outcome.ending,
        "reason": summary.outcome.reason,
        "events": summary.events,
        "inputs": summary.inputs,
        "seconds": round(summary.seconds - summary.skipped_s, 3),
        "controller_seconds": round(summary.seconds, 3),
        "clock": summary.clock,
        "why_real_time": summary.why_real_time or None,
        "startup_seconds": round(summary.startup_s, 3),
        "violation": violation
        and {
            "invariant": violation.invariant,
            "text": describe_violation(violation),
            "after_input": violation.after_input,
            "witnesses": violation.witnesses,
            "doubt": summary.doubt or None,
        },
        "unjudged": summary.unjudged or None,
        "frozen_seconds": round(summary.frozen_s, 3),
        "longest_outage_seconds": summary.longest_outage_s,
        "warnings": summary.warnings,
    }


def verdict_lines(summary: Summary) -> list[str]:
    if summary.violation is None:
        return [f"No verdict: {summary.unjudged}." if summary.unjudged else "No violation."]
    first, *others = summary.violation.witnesses
    details = _at_most(_WITNESSES_SHOWN, [f"also: {each.text}" for each in others])
    outcome, seen = summary.outcome, describe_violation(summary.violation)
    lines = [f"Violation: {seen}" if outcome.is_judged else f"Seen, but not judged: {seen}"]
    lines += [f"  {part}" for part in (*describe_evidence(first), *details)]
    if not outcome.is_judged:
        lines.append(f"No verdict: {outcome.detail.rstrip('.')}.")
    if summary.ran_only_old_build:
        lines.append("That was before any upgrade, so only the old build had run.")
    return [*lines, f"Before that, {summary.unjudged}."] if summary.unjudged else lines


def outage_lines(summary: Summary) -> list[str]:
    if not summary.longest_outage_s:
        return []
    return [f"Hosts whose path no input touched were cut off for {summary.longest_outage_s:g} s."]


def doubt_lines(summary: Summary) -> list[str]:
    if not summary.doubt or summary.is_excused:
        return []
    if summary.outcome.may_be_due_to_steering:
        return ["  It did not come back without that seed. `winnow minimize` tries harder."]
    return ["  On a calmer machine, `winnow replay` tells whether the inputs alone bring it back."]


def warning_lines(summary: Summary) -> list[str]:
    warnings = list(summary.warnings)
    if summary.frozen_s and not summary.violation:
        frozen = f"Winnow was frozen for {summary.frozen_s:.1f} s"
        warnings.insert(0, f"{frozen}, which may have hidden a bug that depends on timing")
    return _at_most(_WARNINGS_SHOWN, [f"Warning: {warning}" for warning in warnings])


def _at_most(count: int, lines: list[str]) -> list[str]:
    more = f"and {len(lines) - count} more (--json has them all)"
    return [*lines[:count], more] if len(lines) > count else lines
