import json
from pathlib import Path

from tests.testbed.processes.test_several_processes import target_of
from tests.testbed.toys import all_of, run
from winnow.replay.driver import Replayer
from winnow.replay.roles import Roles, with_roles
from winnow.report.scenario import scenario_of
from winnow.testbed.gate.player import Cue
from winnow.testbed.options import Options
from winnow.trace.events import Input, Trace
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import Action, Line, ReplicaName
from winnow.trace.scenarios.scenario import format_line
from winnow.trace.targets.processes import OpenFlowSpec
from winnow.trace.targets.target import StatePattern, Target


class Election:
    def __init__(self, master: int) -> None:
        self.master = master
        self.roles = Roles(3, lambda: self.master)

    def hit_by(self, action: Action, replica: int, recorded_master: int) -> ReplicaName | None:
        return self.roles.take(Cue(Line(action, replica=replica), master=recorded_master)).replica


def test_inputs_and_selectors_follow_the_master() -> None:
    election = Election(2)
    assert election.hit_by("controller-crash", 0, recorded_master=0) == 2
    assert election.roles.number_of(1) == 0


def test_a_recovery_goes_to_the_replica_that_failed_whoever_was_elected_since() -> None:
    election = Election(2)
    election.hit_by("controller-crash", 0, recorded_master=0)
    election.master = 1
    assert election.hit_by("controller-pause", 1, recorded_master=1) == 1
    assert election.hit_by("controller-start", 0, recorded_master=1) == 2


def test_a_master_that_is_cut_off_does_not_take_its_successors_role() -> None:
    election = Election(0)
    election.hit_by("controller-pause", 0, recorded_master=0)
    assert election.hit_by("partition", 1, recorded_master=1) == 1


# The environment says who wins the store's election.
STORE = """
[[process]]
name = "store"
command = ["sh", "-c", "[ {replica} = $WINNER ] && echo elected; exec sleep 3600"]
state = [{ name = "store-leader", pattern = "elected", role = true }]
"""


def hit_replicas(trace: Trace) -> list[ReplicaName | None]:
    return [each.line.replica for each in all_of(trace, Input)]


def test_the_faults_of_a_store_follow_its_leader_in_a_replay_and_in_an_export(
    tmp_path: Path,
) -> None:
    target = target_of(tmp_path, STORE, replicas=3)
    one_wins, two_wins = (Options(env={"WINNER": winner}) for winner in "12")
    of_store = {"replica": "store-leader", "process": "store"}
    lines = [
        {"do": "controller-pause", **of_store},
        {"do": "controller-resume", **of_store},
        {"do": "controller-crash", "replica": 1, "process": "controller"},
    ]
    recorded = run(tmp_path, target, *lines, options=one_wins)
    assert hit_replicas(recorded) == [1, 1, 1]
    Replayer(recorded, options=two_wins).attempt(log=tmp_path / "log")
    log = read_trace(tmp_path / "log")
    assert hit_replicas(log) == [2, 2, 1]
    exported = [json.loads(format_line(line)) for line in scenario_of(log)]
    assert next(each["replica"] for each in exported if "replica" in each) == "store-leader"
    assert hit_replicas(run(tmp_path, target, *exported, options=one_wins))[:2] == [1, 1]


def test_with_switches_of_its_own_a_whole_replica_follows_the_role_that_it_held() -> None:
    states = tuple(StatePattern(f"{name}-leader", "", name, is_role=True) for name in ("a", "b"))
    target = Target("made-up", (), 3, states=states, openflow=OpenFlowSpec(own_switches=True))
    recorded = {"a-leader": 0, "b-leader": 1}
    (cue,) = with_roles([Cue(Line("controller-crash", replica=1), leaders=recorded)], target)
    roles = Roles(3, lambda: None, lambda: {"a-leader": 0, "b-leader": 2})
    assert roles.take(cue).replica == 2
    chassis = Cue(Line("controller-crash", replica=3), leaders=recorded)
    assert [each.role for each in with_roles([chassis], target)] == [None]
    leave = Line("invoke", name="leave", replica=1, arguments=(("database", "a"),))
    assert [each.role for each in with_roles([Cue(leave, leaders=recorded)], target)] == [
        "a-leader"
    ]


def test_a_store_is_started_again_at_the_replica_that_crashed_as_a_whole() -> None:
    target = Target("made-up", (), 3, states=(StatePattern("leader", "", "store", is_role=True),))
    lines = (
        Line("controller-crash", replica=1),
        Line("controller-start", replica=1, process="store"),
    )
    cues = with_roles((Cue(line, leaders={"leader": 0}) for line in lines), target)
    roles = Roles(3, lambda: None, lambda: {"leader": 2})
    roles.take(Cue(Line("controller-wipe", replica=0), leaders={"leader": 0}, role="leader"))
    assert [roles.take(cue).replica for cue in cues] == [1, 1]
