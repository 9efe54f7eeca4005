"""The gate with one layer of fingerprints, in place of three."""

from msgspec.structs import replace

from winnow.replay.driver import Replay, Replayer
from winnow.replay.fingerprints import Print
from winnow.replay.gate import Gate
from winnow.replay.plan import Await, Known, Layer, Plan, Stage, Victim
from winnow.replay.watches import Watch
from winnow.trace.lines import Selector


class _ExactlyKnown(Known, frozen=True):
    def layer_of(self, live: Print) -> Layer | None:
        return "exact" if live.exact in self.exact else None


class _ExactWatch(Watch):
    def offer_stand_in(self, index: int, idle_s: float) -> None:
        """Nothing stands in for the recorded bytes."""


class _ExactGate(Gate):
    watch_type = _ExactWatch


class ExactReplayer(Replayer):
    """An event is the recorded one only if all its bytes but the xid are the same."""

    def _replay_of(self, plan: Plan) -> Replay:
        def exact(known: Known) -> Known:
            return _ExactlyKnown(known.sort, known.exact, known.masked)

        stages = tuple(
            replace(
                stage,
                awaits=tuple(replace(each, event=exact(each.event)) for each in stage.awaits),
                victim=stage.victim and replace(stage.victim, event=exact(stage.victim.event)),
            )
            for stage in plan.stages
        )
        return Replay(replace(plan, stages=stages), self._target.replicas, _ExactGate)


class LooseReplayer(Replayer):
    """An event is the recorded one if it has its type, whatever its switch and its content."""

    def _replay_of(self, plan: Plan) -> Replay:
        stages = tuple(_loose_stage(stage) for stage in plan.stages)
        return Replay(replace(plan, stages=stages), self._target.replicas)


def _loose_stage(stage: Stage) -> Stage:
    return replace(
        stage,
        awaits=tuple(_loose_await(each) for each in stage.awaits),
        victim=stage.victim and _loose_victim(stage.victim),
    )


def _loose_await(awaited: Await) -> Await:
    selector = Selector(state=awaited.selector.state)
    return replace(awaited, event=_loose(awaited.event), selector=selector)


def _loose_victim(victim: Victim) -> Victim:
    return replace(victim, event=_loose(victim.event), has_rivals=False)


def _loose(known: Known) -> Known:
    return Known(known.sort._replace(is_masters=None), frozenset(), frozenset())
