"""Replay by recorded timing alone: each kept input goes in at its recorded time.

To be fair to it, inputs follow the master as they do behind the gate, and the drops and holds that
are kept work by their selectors.
"""

from msgspec.structs import replace

from winnow.replay.attempt import Subsequence
from winnow.replay.bursts import Step
from winnow.replay.parts import Parts
from winnow.testbed.options import Options
from winnow.testbed.run import Run, new_header, open_run
from winnow.testbed.traps import Traps
from winnow.trace.events import Trace
from winnow.trace.lines import SETTLE, Selector
from winnow.trace.sameness import same_violation
from winnow.trace.violation import Violation


def replay_by_timing(
    trace: Trace, steps: list[Step], subsequence: Subsequence, options: Options
) -> Violation | None:
    traps, kept = Traps(), set(subsequence.inputs)
    header = new_header("replay", trace.header.target, trace.header.topology)
    with open_run(header, traps, None, options, trace.summary.quiet_s) as run:
        testbed = run.testbed
        parts = Parts(trace.header.target.replicas, testbed.network.leading_replica)
        run.start()
        offset_s = testbed.now_s - trace.summary.startup_s
        for step in steps:
            _wait_until(run, offset_s + step.due_us / 1e6)
            if run.is_over:
                break
            if step.number is None:
                traps.release(Selector())
                if step is not steps[-1]:
                    _wait_until(run, offset_s + step.record.time_us / 1e6)
                    traps.disarm()
                    testbed.recording.write_before(testbed.recording.next_position)
            elif step.number in kept:
                parts.follow_master(step.record.master)
                line = replace(parts.take(step.line), wait_s=0.0, after=None)
                traps.take(step.number, line)
                run.apply(step.number, line)
        return finish(run, trace)


def finish(run: Run, trace: Trace) -> Violation | None:
    """Settles once more. The violation is dated as recorded, since no settle marked its burst."""
    if not run.is_over:
        run.settle(SETTLE, is_last=True)
    seen, recorded = run.violation, trace.summary.violation
    if seen and recorded and not same_violation(recorded, seen):
        return replace(seen, after_input=recorded.after_input, suspects=recorded.suspects)
    return seen


def _wait_until(run: Run, time_s: float) -> None:
    run.testbed.turn_until(lambda: False, time_s - run.testbed.poller.tick())
