"""Says where a replay left its recording."""

from msgspec.structs import replace

from winnow.replay.gate import Gate
from winnow.trace.lines import Line
from winnow.trace.violation import Violation
from winnow.trace.words import describe_line, describe_selector, describe_violation


def explain_miss(gate: Gate, other: Violation | None) -> str:
    departures = [
        (
            each.at,
            f"{_name(each.before.number, each.before.line)} went in without the "
            f"{describe_selector(each.missing.selector)} that came before it in the recording",
        )
        for each in gate.departures
    ]
    departures += [
        (snare.number, f"{_name(snare.number, snare.line)} did not meet the message that it caught")
        for snare in gate.snares.empty
    ]
    texts = [text for _, text in sorted(departures)]
    parts = [f"another violation came: {describe_violation(other)}"] if other else []
    if texts:
        parts.append(f"the run first left the recording when {texts[0]}")
    if len(texts) > 1:
        parts.append(f"it left it {len(texts)} times in all, last when {texts[-1]}")
    if not parts:
        return (
            "every awaited event came in its recorded order, so the run left the recording only "
            "after its last input, where the violation did not come"
        )
    return "; ".join(parts)


def _name(number: int | None, line: Line | None) -> str:
    if number is None or line is None:
        return "a settle"
    return f"input {number} ({describe_line(replace(line, wait_s=0.0, after=None))})"
