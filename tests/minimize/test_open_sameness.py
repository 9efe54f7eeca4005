"""An open bug by which a result can be of another failure. Its test is expected to fail."""

from pathlib import Path

from tests.open_bugs import open_bug
from tests.testbed.faults.routers import patched, router, run
from tests.testbed.toys import LINK_DOWN
from winnow.diagnosis.stack import stack_of
from winnow.trace.sameness import same_violation

TWO_BUGS = """
class Link:
    detour = None
def handle(link):
    if "recorded" in HABITS:
        print(link.detour.path)
    print(link.backup)
def in_a_thread():
    (thread := __import__("threading").Thread(target=handle, args=[Link()])).start()
    thread.join()
"""


@open_bug("quoted words are masked, and the diagnosis reads no stack of a thread")
def test_two_errors_that_end_a_thread_in_one_function_are_told_apart(tmp_path: Path) -> None:
    """A search keeps to its bug by the violation, and by the stack in its diagnosis."""
    traces = []
    for bug in ("recorded", "other"):
        target = patched(router(bug), "HABITS = ", f"{TWO_BUGS}HABITS = ")
        target = patched(target, "note_port(switch, body[8:])", "in_a_thread()")
        traces.append(run(tmp_path, target, LINK_DOWN))
    one, other = (each.summary.violation for each in traces)
    assert one and other
    assert not same_violation(one, other) or stack_of(traces[0]) != stack_of(traces[1])
