from winnow.replay.parts import Parts
from winnow.trace.lines import Line, Selector


class Election:
    master: int | None = None

    def parts(self) -> Parts:
        return Parts(3, lambda: self.master)


def test_inputs_and_selectors_follow_the_master() -> None:
    election = Election()
    parts = election.parts()
    election.master = 2
    parts.follow_master(0)
    assert parts.take(Line("controller-crash", replica=0)).replica == 2
    assert parts.live_selector(Selector(sender=0, receiver=1)) == Selector(sender=2, receiver=0)


def test_a_recovery_goes_to_the_replica_that_failed_whoever_was_elected_since() -> None:
    election = Election()
    parts = election.parts()
    election.master = 2
    parts.follow_master(0)
    parts.take(Line("controller-crash", replica=0))
    election.master = 1
    parts.follow_master(1)
    assert parts.take(Line("controller-pause", replica=1)).replica == 1
    assert parts.take(Line("controller-start", replica=0)).replica == 2


def test_a_master_that_is_cut_off_does_not_take_its_successors_part() -> None:
    election = Election()
    parts = election.parts()
    election.master = 0
    parts.take(Line("controller-pause", replica=0))
    parts.follow_master(1)
    assert parts.take(Line("partition", replica=1)).replica == 1
