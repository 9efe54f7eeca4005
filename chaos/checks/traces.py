"""Promise 1: an acknowledged trace is saved, and survives the loss of any two machines."""

from collections.abc import Iterator

from chaos.checks.order import told
from chaos.history import AUDITOR, PROBER, Fetched, History, Submitted


def acknowledged_traces_come_back(history: History) -> Iterator[str]:
    receipts: dict[str, Submitted] = {}
    for each in history.of(Submitted):
        if each.trace and receipts.setdefault(each.trace, each).sha256 != each.sha256:
            yield f"two different traces were both given the id {each.trace}"
    read_back = set()
    for fetched in history.of(Fetched):
        call, receipt = fetched.call, receipts.get(fetched.trace)
        if call.is_ok and call.client == AUDITOR:
            read_back.add(fetched.trace)
        if receipt is None:
            continue
        if call.is_ok and fetched.sha256 != receipt.sha256:
            yield f"trace {fetched.trace} came back with other bytes ({told(call)})"
        if call.outcome == "not-found" and receipt.call.answered_s < call.sent_s:
            yield (
                f"trace {fetched.trace} was acknowledged ({told(receipt.call)}), "
                f"and then not found ({told(call)})"
            )
    for trace in receipts.keys() - read_back:
        yield f"trace {trace} ({told(receipts[trace].call)}) could not be read back at the end"
    for status in history.final_statuses().values():
        if status.trace and status.trace not in read_back and status.trace not in receipts:
            yield f"the trace of job {status.job} could not be read back at the end"


def a_store_that_serves_has_every_trace(history: History) -> Iterator[str]:
    """A store that says it has all its blobs must give them when it is the only one running.

    At other times a read falls back on other stores, and would hide a missing copy.
    """
    probes = [each for each in history.of(Fetched) if each.call.client.startswith(PROBER)]
    last_tries = {(each.call.client, each.trace): each for each in probes}
    for (_, trace), fetched in last_tries.items():
        if not (call := fetched.call).is_ok:
            yield f"a store that was alone lacked {trace}: {call.error} ({told(call)})"
