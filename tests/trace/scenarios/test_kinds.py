from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS, simpler_forms, subject_of, undo_of
from winnow.trace.scenarios.lines import ACTIONS, Line

CUT = Line("partition", replica=0, peer=1, way="out")


def test_every_kind_has_a_row_that_names_real_fields() -> None:
    assert set(KINDS) == set(ACTIONS)
    for kind in KINDS.values():
        assert {*kind.required, *kind.optional} <= set(Line.__struct_fields__)


def test_a_recovery_takes_no_field_that_its_failure_lacks() -> None:
    for recovery, failure in FAILURE_OF.items():
        assert set(KINDS[recovery].required) <= set(KINDS[failure].required)
        assert KINDS[recovery].optional == KINDS[failure].optional


def test_a_recovery_pairs_with_its_own_failure_only() -> None:
    heal = undo_of(CUT)
    assert heal == Line("heal", replica=0, peer=1, way="out")
    assert subject_of(heal) == subject_of(CUT) != subject_of(Line("partition", replica=0))
    slow = Line("channel-slow", replica=0, delay_s=0.1)
    assert subject_of(Line("channel-restore", replica=0)) == subject_of(slow)
    assert subject_of(Line("link-up", a=2, b=1)) == subject_of(Line("link-down", a=1, b=2))


def test_a_recovery_follows_the_name_that_its_failure_gave() -> None:
    crash = Line("controller-crash", replica="master", alias="old", process="etcd")
    assert undo_of(crash) == Line("controller-start", replica="old", process="etcd")


def test_simpler_forms_have_fewer_fields_or_a_plainer_kind() -> None:
    assert simpler_forms(CUT) == [
        Line("partition", replica=0),
        Line("partition", replica=0, way="out"),
        Line("partition", replica=0, peer=1),
    ]
    slow = Line("channel-slow", replica=0, switch=3, delay_s=0.1)
    assert simpler_forms(slow)[0] == Line("channel-down", replica=0, switch=3)
    assert simpler_forms(Line("link-down", a=1, b=2)) == []
