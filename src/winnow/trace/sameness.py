"""Decides whether the violation that a replay ended in is the one that was recorded.

A violation lists *witnesses*, each of which is one way in which the invariant is broken. They need
not all have the same cause. Say that a recording ends with these:

    1. frames for h5 match no entry at switch 2
    2. frames for h5 match no entry at switch 3
    3. frames for h8 are sent onto link 4-7, which is down

A replay tries to reproduce one cause only, that of the first witness, which we say that it
*follows*. The second witness is the same fault on another path, so it belongs to that cause too.
The third has another cause. A replay that shows only the third has not reproduced the violation. If
it counted, minimizing could drop the input that triggers the first cause, and end up reporting the
other bug.

Leaving inputs out changes harmless details, such as the path, the sender, or the port to which a
frame is wrongly sent. So each witness of a replay is paired with the recorded witness that it is
most like, and the replay has reproduced the violation if one is paired with the followed cause.
"""

from collections.abc import Set
from enum import IntEnum

from msgspec.structs import replace

from winnow.trace.crash_names import (
    differ_only_in_noise,
    is_one_crash,
    is_one_overflow,
    is_shown_to_be_another,
    noise_in_words,
    with_remarks,
)
from winnow.trace.crashes import digest_of, has_no_words_of_its_own, without_lambdas_numbers
from winnow.trace.stacks import compare_stacks
from winnow.trace.violation import BEFORE_DETAIL, NAMED_BY_WORDS, Violation, Witness

# A route to a host's old port ends in one of these ways. Which one depends only on the path.
_MISROUTED = frozenset(("empty-port", "dead-port", "wrong-host", "ingress-port"))
_SEEKS_A_HOST = _MISROUTED - {"ingress-port"}
# Frames may end so if their sender or addressee is not where the controller takes it to be.
_UNROUTED = frozenset(("no-entry", "drop-entry", "not-passed-on", "dead-switch"))
# These happen at a link or switch that an input took down, so their place cannot differ by chance.
_DEAD = frozenset(("dead-link", "dead-switch"))


class _Likeness(IntEnum):
    NONE = 0
    SAME_BURST = 1  # they only follow the same group of inputs
    SAME_HOSTS = 2
    SAME_PLACE = 3


def same_violation(recorded: Violation, seen: Violation) -> bool:
    return any(_is_followed(witness, recorded, seen) for witness in seen.witnesses)


def may_be_same_crash(recorded: Violation, seen: Violation) -> bool:
    """Whether two crashes differ, but only in last lines that may be mere remarks, or in frames
    that another build or another path may have changed.
    """
    if not is_similar_crash(recorded, seen) or same_violation(recorded, seen):
        return False
    then, now = recorded.witnesses[0], seen.witnesses[0]
    stacks = (each.last_words.stack if each.last_words else None for each in (then, now))
    return compare_stacks(*stacks) == "similar" or has_no_words_of_its_own(then, now)


def has_a_message(crash: Violation) -> bool:
    words = crash.witnesses[0].last_words
    return bool(words and (words.new_lines or (words.names and not words.is_stale)))


def has_its_ending(recorded: Violation, seen: Violation) -> bool:
    """Whether a crash is the recorded one, if it does not matter what else it has logged."""
    words = seen.witnesses[0].last_words
    return same_violation(
        recorded, with_remarks(seen, map(digest_of, words.new_lines if words else ()))
    )


def is_similar_crash(recorded: Violation, seen: Violation) -> bool:
    """Whether both are crashes, and nothing shows that they are two."""
    are_crashes = recorded.invariant == seen.invariant == "crash"
    return are_crashes and not is_shown_to_be_another(recorded.witnesses[0], seen.witnesses[0])


def with_followed_first(recorded: Violation, seen: Violation) -> Violation:
    """Reorders the evidence in a replay's violation, `seen`, so that the witnesses (the ways in
    which the invariant is broken) with the same cause as the recorded one come first.

    Reports and replays go by the first witness, so they then stay with the recording's bug.
    """
    ranked = sorted(seen.witnesses, key=lambda each: not _is_followed(each, recorded, seen))
    return replace(seen, witnesses=tuple(ranked))


def causes_of(violation: Violation) -> list[Violation]:
    """Splits a violation that may be due to several bugs at once.

    Returns one copy of it for each distinct cause, with that cause's evidence (its witness) listed
    first.
    """
    leaders: list[Witness] = []
    for witness in violation.witnesses:
        if not any(_are_one_cause(leader, witness, violation) for leader in leaders):
            leaders.append(witness)
    return [
        replace(violation, witnesses=(leader, *(w for w in violation.witnesses if w != leader)))
        for leader in leaders
    ]


def has_only_other_causes(recorded: Violation, seen: Violation) -> bool:
    """Whether a replay failed after the same input as the recording, but not for the reason sought.

    A recorded violation may have several causes, and a replay seeks only the first. This is true if
    all that went wrong in the replay matches the other causes.
    """
    others = causes_of(recorded)[1:]
    return (
        seen.after_input == recorded.after_input
        and not same_violation(recorded, seen)
        and all(any(_is_followed(each, other, seen) for other in others) for each in seen.witnesses)
    )


def _is_followed(witness: Witness, recorded: Violation, seen: Violation) -> bool:
    if recorded.invariant != seen.invariant:
        return False
    if witness.stands_for == harm_of(recorded.witnesses[0]):
        return True
    followed = other = _Likeness.NONE
    for each in recorded.witnesses:
        likeness = _likeness(each, recorded, witness, seen)
        if _are_one_cause(recorded.witnesses[0], each, recorded):
            followed = max(followed, likeness)
        else:
            other = max(other, likeness)
    # A tie with another cause counts only if the witnesses share at least their hosts.
    return followed > other or followed == other >= _Likeness.SAME_HOSTS


def _are_one_cause(one: Witness, other: Witness, violation: Violation) -> bool:
    """Whether two witnesses, which are pieces of evidence for one run's violation, have the same
    cause. They do if they show the same kind of harm, done to mostly the same hosts, at places that
    differ only because the frames took different paths.
    """
    if one == other:
        return True
    hurt, also_hurt = _hosts_hurt(one), _hosts_hurt(other)
    is_mostly_shared = 2 * len(hurt & also_hurt) >= len(hurt | also_hurt)
    return is_mostly_shared and _likeness(one, violation, other, violation) >= _Likeness.SAME_HOSTS


def _likeness(one: Witness, recorded: Violation, other: Witness, seen: Violation) -> _Likeness:
    # An entry that drops a frame may send the controller a copy first, until the sender is learned.
    is_one_entry = bool(one.entry) and (one.place, one.entry) == (other.place, other.entry)
    is_one_drop = is_one_entry and {one.kind, other.kind} == {"drop-entry", "not-passed-on"}
    is_alike = is_one_drop or manner_of(one) == manner_of(other)
    if not is_alike or _has_heard_less(one, other):
        return _Likeness.NONE
    if recorded.invariant == "crash":
        return _Likeness.SAME_PLACE if is_one_crash(one, other) else _Likeness.NONE
    if one.kind in NAMED_BY_WORDS:
        return _Likeness.SAME_PLACE if _has_the_same_words(one, other) else _Likeness.NONE
    share_a_host = not _hosts_hurt(one).isdisjoint(_hosts_hurt(other))
    if one.kind in _SEEKS_A_HOST and other.kind in _SEEKS_A_HOST:
        # If a replay leaves out some of a host's moves, its frames go to a different wrong port.
        if not share_a_host:
            return _Likeness.NONE
        return _Likeness.SAME_PLACE if one.place == other.place else _Likeness.SAME_HOSTS
    # An input keeps its number when it is rewritten, or aimed at another link or port.
    is_renamed = recorded is not seen and one.made_by is not None and one.made_by == other.made_by
    if one.place == other.place or is_renamed:
        return _Likeness.SAME_PLACE
    if recorded.invariant == "one-master":
        # Which switches are left without a master can differ between runs, so any will do, unless
        # the recording's inputs were aimed at that very switch.
        is_chosen = one.place in recorded.suspects or other.place in seen.suspects
        is_alike = not is_chosen and is_same_burst(recorded, seen)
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
        _Likeness.SAME_BURST if is_on_a_path and is_same_burst(recorded, seen) else _Likeness.NONE
    )


def _has_the_same_words(recorded: Witness, seen: Witness) -> bool:
    if recorded.coarse_place is None or seen.coarse_place is None:
        names = [each.coarse_place or each.place for each in (recorded, seen)]
    elif set(recorded.patterns) <= set(seen.patterns):  # a later build's target may add some
        is_detailed = BEFORE_DETAIL in recorded.place
        names = [recorded.place, seen.place if is_detailed else seen.place.split(BEFORE_DETAIL)[0]]
    else:
        return False
    less, more = sorted(map(without_lambdas_numbers, names), key=len)
    # An exception's message cannot always be read, and is then left out.
    lacks_its_message = recorded.kind == "uncaught" and ": " not in less.partition(" in ")[2]
    is_same = less == more or (lacks_its_message and more.startswith(f"{less}:"))
    return is_same or is_one_overflow(recorded, seen) or differ_only_in_noise(recorded, seen)


def _has_heard_less(recorded: Witness, seen: Witness) -> bool:
    """Whether something kept the controller from hearing of a host's move in a replay, and not in
    the recording. Such a replay does not show the same bug, since a correct controller would fail
    there too. If Winnow's faults kept the recorded move from every replica, nothing can be worse.
    """
    then, now = ((it.is_heard_by_minority, it.is_unreported) for it in (recorded, seen))
    return seen.is_unheard and not (recorded.is_unheard and then in (now, (False, False)))


def is_due_to_moves(witness: Witness, hosts: Set[str]) -> bool:
    """Whether this evidence of a violation shows just what may happen if the controller does not
    know that these hosts have moved: frames for them go to their old ports, or frames for them or
    from them have no route.
    """
    addressees = set(witness.addressees or witness.hosts[1:2])
    is_for_them = bool(addressees) and addressees <= hosts
    if witness.kind in _UNROUTED:
        return is_for_them or not hosts.isdisjoint(witness.hosts[:1])
    return witness.kind in (*_MISROUTED, "leak") and is_for_them


def with_unheard_moves(
    witness: Witness, hosts: Set[str], by_minority: Set[str], unreported: Set[str], raced: Set[str]
) -> Witness:
    """Notes in a witness whether the unheard moves of `hosts` explain it, and why they were so."""
    # Then the missing entries are the harm itself, and a race would have left an older route.
    if witness.kind in _UNROUTED:
        hosts, unreported = hosts - unreported - raced, set()
    return replace(
        witness,
        is_unheard=is_due_to_moves(witness, hosts),
        is_heard_by_minority=is_due_to_moves(witness, by_minority),
        is_unreported=is_due_to_moves(witness, unreported),
    )


def harm_of(witness: Witness) -> str:
    return f"{witness.kind} at {witness.place}"


def liberty_in_words(recorded: Witness, seen: Witness) -> str:
    """Tells the user what differs, if a replay counts as the recorded violation although its harm
    or its words are not the recorded ones. Otherwise it gives "".
    """
    if seen.stands_for != harm_of(recorded):
        return noise_in_words(recorded, seen)
    return (
        f"The recorded harm was {harm_of(recorded)}, and a replay's {harm_of(seen)}. They count as "
        "one because the controller made the same mistake in both."
    )


def manner_of(witness: Witness) -> str:
    """Names the kind of harm in a piece of evidence for a violation, coarsely enough to compare two
    runs. For example, a frame that ends at an empty port and one that reaches the wrong host are
    both "misrouted", since only the path decides which of them happens.
    """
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


def is_same_burst(recorded: Violation, seen: Violation) -> bool:
    if recorded.since_input is None or seen.after_input is None:
        return recorded.after_input == seen.after_input
    return seen.after_input >= recorded.since_input
