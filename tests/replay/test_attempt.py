from winnow.replay.attempt import Gap, Subsequence


def test_subsequences_that_differ_in_anything_have_different_identities() -> None:
    subsequences = [
        Subsequence((1, 2)),
        Subsequence((1, 3)),
        Subsequence((1, 2), orderings=()),
        Subsequence((1, 2), gaps=(Gap(2, 0.5),)),
        Subsequence((1, 2), switches=(1,)),
    ]
    assert len({each.identity() for each in subsequences}) == len(subsequences)
