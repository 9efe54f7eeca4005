"""Merges and splits are saved like traces, and every coordinator gives the same answer."""

from collections.abc import Iterator

from chaos.checks.order import told
from chaos.history import Followed, History, Regrouped


def a_bug_leads_where_it_was_last_put(history: History) -> Iterator[str]:
    """Each bug has one client, which asks for the next change only once the last is settled."""
    latest: dict[str, Regrouped] = {}
    in_doubt: set[str] = set()
    events: list[Regrouped | Followed] = [*history.of(Regrouped), *history.of(Followed)]
    for each in sorted(events, key=lambda each: each.call.sent_s):
        change = latest.get(each.bug)
        if isinstance(each, Regrouped):
            is_repeat = change is not None and change.should_lead_to == each.should_lead_to
            if each.call.is_ok:
                latest[each.bug] = each
                in_doubt.discard(each.bug)
            elif each.call.outcome != "refused" and not is_repeat:
                in_doubt.add(each.bug)
        elif change and each.bug not in in_doubt and each.call.outcome in ("ok", "not-found"):
            yield from _misled(change, each)


def _misled(change: Regrouped, seen: Followed) -> Iterator[str]:
    if seen.leads_to != change.should_lead_to:
        yield (
            f"bug {seen.bug} was made to lead to {change.should_lead_to} ({told(change.call)}), "
            f"and then led to {seen.leads_to} ({told(seen.call)})"
        )
