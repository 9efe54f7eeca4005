import pickle

from winnow.replay.attempt import Gap, Subsequence
from winnow.trace.scenarios.lines import Line, Ordering, Selector


def test_subsequences_that_differ_in_anything_have_different_identities() -> None:
    subsequences = [
        Subsequence((1, 2)),
        Subsequence((1, 3)),
        Subsequence((1, 2), orderings=()),
        Subsequence((1, 2), gaps=(Gap(2, 0.5),)),
        Subsequence((1, 2), switches=(1,)),
    ]
    assert len({each.identity() for each in subsequences}) == len(subsequences)


def test_a_rewritten_line_with_an_ordering_keeps_its_identity_on_the_way_to_a_replay() -> None:
    ordering = Ordering(Selector(type="PORT_STATUS"), Selector(type="MULTIPART_REPLY"), since=0)
    line = Line("channel-reset", replica=0, orderings=(ordering,))
    subsequence = Subsequence((3,), rewrites=((3, line),))
    assert pickle.loads(pickle.dumps(subsequence)).identity() == subsequence.identity()
