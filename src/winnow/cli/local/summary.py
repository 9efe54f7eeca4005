"""How a run ended, in words and as JSON."""

from winnow.trace.events import Summary
from winnow.trace.violation import Violation
from winnow.trace.words import describe_doubt, describe_evidence, describe_violation

_WITNESSES_SHOWN = 3
_WARNINGS_SHOWN = 10


def summary_fields(summary: Summary) -> dict[str, object]:
    violation = summary.violation
    return {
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
        "warnings": summary.warnings,
    }


def verdict_lines(summary: Summary) -> list[str]:
    if summary.violation is None:
        return [f"No verdict: {summary.unjudged}." if summary.unjudged else "No violation."]
    earlier = [f"Before that, {summary.unjudged}."] if summary.unjudged else []
    return violation_lines(summary.violation) + earlier


def violation_lines(violation: Violation) -> list[str]:
    first, *others = violation.witnesses
    lines = [f"Violation: {describe_violation(violation)}"]
    lines += [f"  {part}" for part in describe_evidence(first)]
    lines += [f"  also: {witness.text}" for witness in others[:_WITNESSES_SHOWN]]
    if len(others) > _WITNESSES_SHOWN:
        lines.append(f"  and {len(others) - _WITNESSES_SHOWN} more (--json has them all)")
    return lines


def doubt_lines(summary: Summary) -> list[str]:
    if not summary.doubt:
        return []
    return [
        f"In doubt: {describe_doubt(summary.doubt)}.",
        "  It did happen, but the inputs alone may not bring it back. `winnow replay` tells.",
    ]


def warning_lines(summary: Summary) -> list[str]:
    lines = [f"Warning: {warning}" for warning in summary.warnings[:_WARNINGS_SHOWN]]
    if len(summary.warnings) > _WARNINGS_SHOWN:
        lines.append(f"and {len(summary.warnings) - _WARNINGS_SHOWN} more (--json has them all)")
    return lines
