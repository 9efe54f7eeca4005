"""Promise 5, that nothing is accepted without a quorum; and what an answer means."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from chaos.checks.order import told
from chaos.history import History, KeyReused, Launched, Spell, Submitted

Write = Submitted | Launched


def writes(history: History) -> list[Write]:
    return [*history.of(Submitted), *history.of(Launched)]


def _jobs_of(write: Write) -> tuple[str, ...]:
    if isinstance(write, Launched):
        return write.jobs
    return (write.job,) if write.job else ()


def nothing_is_accepted_without_a_quorum(history: History) -> Iterator[str]:
    spells = [spell for spell in history.of(Spell) if spell.kind == "no-quorum"]
    first_sent_s: dict[str, float] = {}
    for write in sorted(writes(history), key=lambda write: write.call.sent_s):
        # A repeat may be told of what an earlier try had saved.
        sent_s = first_sent_s.setdefault(write.key, write.call.sent_s)
        for spell in spells if write.call.is_ok else ():
            if spell.began_s < sent_s and write.call.answered_s < spell.ended_s:
                yield f"{write.key} was accepted ({told(write.call)}) without {spell.machines}"


def accepted_work_is_kept(history: History) -> Iterator[str]:
    final, labels = history.final_statuses(), history.final_labels()
    for write in writes(history):
        count = write.count if isinstance(write, Launched) else int(write.label is not None)
        if write.call.is_ok and len(set(_jobs_of(write))) != count:
            yield f"{write.key} asked for {count} jobs, and got {_jobs_of(write)}"
        for job in _jobs_of(write):
            if job not in final or labels[job] != write.label:
                yield f"job {job} was accepted ({told(write.call)}), and is not there at the end"
    for status in final.values():
        if status.kind == "campaign" and status.state == "done" and status.trace:
            found = final.get(status.found_job or "")
            if found is None or found.trace != status.trace:
                yield f"the trace that campaign {status.job} found has no job"


def a_request_acts_once_and_a_refused_one_never(history: History) -> Iterator[str]:
    by_key = defaultdict(list)
    for write in writes(history):
        by_key[write.key].append(write)
    labels = history.final_labels()
    asked_for = Counter(
        labels[job]
        for job, status in history.final_statuses().items()
        if not status.submitted_by.startswith(("campaign ", "night "))
    )
    for key, tries in by_key.items():
        if len({_jobs_of(write) for write in tries if write.call.is_ok}) > 1:
            yield f"the key {key} was given different jobs"
        first = tries[0]
        if first.label is None:
            continue
        count, made = first.count if isinstance(first, Launched) else 1, asked_for[first.label]
        if made and all(write.call.outcome == "refused" for write in tries):
            yield f"{key} was refused ({told(tries[-1].call)}), and yet has a job"
        elif made not in (0, count):
            yield f"{key} asked for {count} jobs, and has {made}"


def a_key_is_refused_for_other_content(history: History) -> Iterator[str]:
    for each in history.of(KeyReused):
        if each.call.outcome not in ("refused", "unknown") and each.call.code != "key-in-use":
            answer = f"{each.call.outcome} {each.call.code}".strip()
            yield f"the key {each.key} got '{answer}' for other content ({told(each.call)})"
