"""Whether a replay's violation is the recorded one.

One violation can have several causes. Say that a recording ends with these witnesses:

    1. frames for h5 match no entry at switch 2
    2. frames for h5 match no entry at switch 3
    3. frames for h8 are sent onto link 4-7, which is down

A replay follows one cause: that of the first witness. The second is the same fault on another
path, so it belongs to that cause too. The third is another cause. A replay that shows only that
one has missed, and has made a finding of its own. If it counted, a search could drop the trigger
of the first cause and certify the other.

Leaving inputs out changes harmless things: the path, the sender, the port at which a host is
sought. So each witness of a replay is matched to the recorded witness that it is most like, and
the replay hits if one of them is matched to the cause that is followed.
"""

from collections.abc import Set
from enum import IntEnum

from msgspec.structs import replace

from winnow.trace.violation import Violation, Witness

# A route that leads to where a host used to be ends in one of these ways, as the path has it.
_MISROUTED = frozenset(("empty-port", "dead-port", "wrong-host", "ingress-port"))
_SEEKS_A_HOST = _MISROUTED - {"ingress-port"}
# The place of these is a failure that an input made, so it cannot differ by chance.
_DEAD = frozenset(("dead-link", "dead-switch"))


class _Likeness(IntEnum):
    NONE = 0
    SAME_BURST = 1  # all else differs, as it may on another path
    SAME_HOSTS = 2
    SAME_PLACE = 3


def same_violation(recorded: Violation, seen: Violation) -> bool:
    return any(_is_followed(witness, recorded, seen) for witness in seen.witnesses)


def with_followed_first(recorded: Violation, seen: Violation) -> Violation:
    """`seen`, so that whoever tells of it or replays it follows the same cause."""
    ranked = sorted(seen.witnesses, key=lambda each: not _is_followed(each, recorded, seen))
    return replace(seen, witnesses=tuple(ranked))


def causes_of(violation: Violation) -> list[Violation]:
    """The violation once for each of its causes, with a witness of that cause first."""
    leaders: list[Witness] = []
    for witness in violation.witnesses:
        if not any(_are_one_cause(leader, witness, violation) for leader in leaders):
            leaders.append(witness)
    return [
        replace(violation, witnesses=(leader, *(w for w in violation.witnesses if w != leader)))
        for leader in leaders
    ]


def has_only_other_causes(recorded: Violation, seen: Violation) -> bool:
    """`seen` comes after the same input, and is what is left of `recorded` less its first cause."""
    others = causes_of(recorded)[1:]
    return (
        seen.after_input == recorded.after_input
        and not same_violation(recorded, seen)
        and all(any(_is_followed(each, other, seen) for other in others) for each in seen.witnesses)
    )


def _is_followed(witness: Witness, recorded: Violation, seen: Violation) -> bool:
    if recorded.invariant != seen.invariant:
        return False
    followed = other = _Likeness.NONE
    for each in recorded.witnesses:
        likeness = _likeness(each, recorded, witness, seen)
        if _are_one_cause(recorded.witnesses[0], each, recorded):
            followed = max(followed, likeness)
        else:
            other = max(other, likeness)
    # If only the burst speaks for it, it must not be just as like another cause.
    return followed > other or followed == other >= _Likeness.SAME_HOSTS


def _are_one_cause(one: Witness, other: Witness, violation: Violation) -> bool:
    """Two witnesses of one run: the same harm, to mostly the same hosts, at incidental places."""
    if one == other:
        return True
    hurt, also_hurt = _hosts_hurt(one), _hosts_hurt(other)
    is_mostly_shared = 2 * len(hurt & also_hurt) >= len(hurt | also_hurt)
    return is_mostly_shared and _likeness(one, violation, other, violation) >= _Likeness.SAME_HOSTS


def _likeness(one: Witness, recorded: Violation, other: Witness, seen: Violation) -> _Likeness:
    if manner_of(one) != manner_of(other) or _deafness(other) > _deafness(one):
        return _Likeness.NONE
    share_a_host = not _hosts_hurt(one).isdisjoint(_hosts_hurt(other))
    if one.kind in _SEEKS_A_HOST and other.kind in _SEEKS_A_HOST:
        # With some of a host's moves left out, the port at which it is wrongly sought is another.
        if not share_a_host:
            return _Likeness.NONE
        return _Likeness.SAME_PLACE if one.place == other.place else _Likeness.SAME_HOSTS
    # An input keeps its number when it is rewritten, or aimed at another link or port.
    is_renamed = recorded is not seen and one.made_by is not None and one.made_by == other.made_by
    if one.place == other.place or is_renamed:
        return _Likeness.SAME_PLACE
    if recorded.invariant == "one-master":
        # Which switches a replica was master of is the controller's choice, unless an input chose.
        is_chosen = one.place in recorded.suspects or other.place in seen.suspects
        is_alike = not is_chosen and _is_same_burst(recorded, seen)
        return _Likeness.SAME_HOSTS if is_alike else _Likeness.NONE
    if one.kind in _DEAD or not one.path:
        return _Likeness.NONE
    if len(one.addressees) == 1 and one.addressees == other.addressees:
        return _Likeness.SAME_HOSTS  # the fault is in the routes to this host, wherever they end
    if one.place in recorded.suspects or other.place in seen.suspects:
        return _Likeness.NONE
    if share_a_host:
        return _Likeness.SAME_HOSTS
    is_on_a_path = recorded.invariant != "isolation" and one.kind == other.kind
    return (
        _Likeness.SAME_BURST if is_on_a_path and _is_same_burst(recorded, seen) else _Likeness.NONE
    )


def _deafness(witness: Witness) -> int:
    """To let a cut-off replica be master may be a bug. To miss what a dead one was told is none."""
    return 0 if not witness.is_unheard else 1 if witness.is_heard_by_minority else 2


def is_due_to_moves(witness: Witness, hosts: Set[str]) -> bool:
    """Whether it is no more than what comes of not knowing that these hosts have moved."""
    addressees = set(witness.addressees or witness.hosts[1:2])
    return witness.kind in (*_MISROUTED, "leak") and bool(addressees) and addressees <= hosts


def manner_of(witness: Witness) -> str:
    """How it goes wrong, apart from what depends on the path."""
    if witness.kind in _DEAD:
        return "dead"
    if witness.kind in _MISROUTED:
        return "misrouted"
    if witness.kind == "drop-entry":
        return f"drop-entry {witness.entry.partition(' ')[0]}"  # in which table
    return witness.kind


def _hosts_hurt(witness: Witness) -> set[str]:
    if witness.kind == "leak":
        return set(witness.hosts[-1:])  # the one that is reached
    return set(witness.addressees or witness.hosts[1:2])


def _is_same_burst(recorded: Violation, seen: Violation) -> bool:
    if recorded.since_input is None or seen.after_input is None:
        return recorded.after_input == seen.after_input
    return seen.after_input >= recorded.since_input
