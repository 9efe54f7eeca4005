from winnow.replay.roles import Roles
from winnow.testbed.gate.player import Cue
from winnow.trace.scenarios.lines import Action, Line, ReplicaName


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
