"""The record of what a controller did wrong, and the test of whether two records contradict.

A long recording says less than a minimal trace does. Its harm may have lain hidden until some later
change led a route into it, and much else was going on that had nothing to do with it. So two
diagnoses are not compared for equality. They *differ* only where both are certain and disagree, or
where the shorter run had a race or an upset that the recording did not.

Three words recur in this package. The *subject* is the link, switch or host that is hurt. The
*news* is the change to the network that the controller got wrong. The controller has *rested* once
it has finished with all that it was told (`chronicle.py`).
"""

import hashlib
from collections.abc import Mapping
from itertools import islice
from typing import Literal

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from winnow.trace.scenarios.kinds import Hardship
from winnow.trace.targets.target import AT_ONCE

# What the controller did about the change that it got wrong.
Course = Literal[
    "never-mended",  # the harm came with the change itself, and the controller left it
    "answered-wrongly",  # a write brought it, while the controller was answering the change
    "undone",  # a write or a timeout brought it after a rest, with nothing to prompt that
    "request-lost",  # the last request to be the switch's master never arrived
    "request-refused",  # that request arrived, and the switch did not grant it
    "unclear",  # the harm showed only after other changes, or there are no tables to read
]
# What else was going on (`circumstances.py`), from the most informative to the least.
Circumstance = Literal[
    Hardship,
    "role-lost",
    "report-lost",
    "write-lost",
    "message-lost",
    "same-thing-changing",
    "replica-restart",
    "takeover",
    "replicas-apart",
    "reconnection",
    "other-thing-changing",
]

# Leaving inputs out can bring these about, since it moves the others closer together.
_RACES: frozenset[Circumstance] = frozenset(("same-thing-changing", "takeover"))
_LOSSES: dict[Circumstance, str] = {
    "replica-restart": "does a replica restart",
    "role-lost": "is a role request or its answer lost",
    "report-lost": "is a switch's report lost",
    "write-lost": "is a write to a switch lost",
    "message-lost": "is a message to or from a switch lost",
}
# The attachment in which a failing recording carries its own diagnosis, as MessagePack.
FIRST_GUESS = "diagnosis"
_MAX_GUESS_BYTES = 2**14  # it is copied into every record of the trace's job


class Diagnosis(Struct, frozen=True, omit_defaults=True):
    """What the controller did wrong in one failing run, and in which circumstances."""

    invariant: str
    harm: str  # how the frame goes wrong, such as "dead" or "loop". For a crash, the error
    subject: str = ""  # what is hurt: "link 7-9", "host h3", "switch 7"
    news: str = ""  # the kind of the change that the controller got wrong: "link-down"
    history: tuple[int, ...] = ()  # the numbers of the last inputs that changed the subject
    course: Course = "unclear"
    # False if the course may be misread, as when a timer fires in the middle of an answer.
    is_course_certain: bool = False
    circumstances: tuple[Circumstance, ...] = ()
    # The last two state changes that name the subject, without their numbers: "link damped", "link
    # up". Empty if none came after its last change, and None if none came at all.
    said: tuple[str, ...] | None = None
    # True if the last of those came in the controller's direct answer to that change, False if it
    # came after a rest, and None if it came in between. A timer can be so prompt only by chance.
    is_said_at_once: bool | None = None
    # The next four are reliable only in a minimal trace, where the bug needs every input.
    earlier: tuple[Circumstance, ...] = ()  # the effects of faults that were already over
    repeats: int = 0  # how many times that link, switch or host had changed
    processes: tuple[str, ...] = ()  # if there is no subject: the processes that faults hit
    # The news came after the controller had begun to write for an earlier change, and before it
    # had finished.
    is_amid_writes: bool = False
    stack: tuple[str, ...] = ()  # of a crash, the innermost frame last
    # The other change among its circumstances is only the failure that the news has ended.
    is_a_quick_return: bool = False
    # What the controller logged about itself from the news on, such as "session left". It is None
    # in a diagnosis that an earlier version has stored, which then lacks the next three fields too.
    upsets: tuple[str, ...] | None = None
    news_input: int | None = None  # the number of the input that was the news
    disputed: str = ""  # the state about which the replicas disagreed, if that did the harm
    # Of an invariant that a command checks: the words that peers kept sending while it failed.
    talk: tuple[str, ...] | None = None
    of_routers: bool = False  # which only changes the words in which it is told

    def agrees_with(self, found: "Diagnosis | None") -> bool:
        """Whether this stored diagnosis says the same as a new one of the same run."""
        if found and self.upsets is None:
            found = replace(found, upsets=None, news_input=None, disputed="", talk=None)
        return self == (found and replace(found, of_routers=self.of_routers))

    @property
    def timing(self) -> str:
        """When the controller went wrong: `course`, with "never-mended" and "answered-wrongly" both
        called "at-once".

        Whether the harm comes with the change itself or with the controller's answer to it depends
        only on the frame's path, so the two are not told apart.
        """
        return "at-once" if self.course in ("never-mended", "answered-wrongly") else self.course

    @property
    def news_family(self) -> str:
        """The kind of change that the controller got wrong, with all changes to links, switches and
        ports called "wiring". To a controller, a switch that fails or reboots is mostly its links
        doing so.
        """
        return "wiring" if self.news.startswith(("link-", "switch-", "port-")) else self.news

    @property
    def races(self) -> frozenset[Circumstance]:
        """What the mishandled change may have raced with: a takeover, or another change to the same
        link or host. Empty if a timer did the harm, since a timer fires whatever else goes on.
        """
        return _RACES.intersection(() if self.course == "undone" else self.circumstances)

    @property
    def has_long_history(self) -> bool:
        """Whether the link, switch or host in question changed more often than a race needs, which
        is three times: down, up and down again.
        """
        return self.repeats > 3

    @property
    def signature(self) -> str:
        """A hash of what went wrong, by which failures are sorted before they are minimized.

        It leaves out what else was going on, since most of that is chance in a long trace. Failures
        with different signatures seldom come from one bug by the same sequence of inputs.
        """
        course = "" if self.timing in ("at-once", "unclear") else self.course
        news = "" if self.invariant in AT_ONCE else self.news_family
        words = self.said, bool(self.is_said_at_once)
        if len(set(self.said or ())) > 1 and self.is_said_at_once is False:
            news = course = ""  # the controller has logged its own timer, wherever the harm showed
        return digest(self.invariant, self.harm, self.stack, words, news, course)

    @property
    def traits(self) -> frozenset[str]:
        """The details that tell apart failures in which the same thing went wrong: what else was
        going on, how often the link or host had changed, which processes were hit, and whether a
        write of the controller's brought the harm.
        """
        counts = (f"{2**power} changes" for power in range(1, self.repeats.bit_length()))
        by_a_write = ["by a write"] if self.course in ("answered-wrongly", "undone") else []
        return frozenset((*self.circumstances, *islice(counts, 3), *self.processes, *by_a_write))


def digest(*parts: object) -> str:
    """Returns a short hash of the arguments, which is the same on every machine."""
    return hashlib.sha256(ascii(parts).encode()).hexdigest()[:12]


def first_guess_in(attachments: Mapping[str, bytes]) -> Diagnosis | None:
    """Reads the diagnosis that was attached to a failing trace when it was recorded.

    Returns None if there is none that this version of Winnow can read.
    """
    try:
        return msgpack.decode(attachments.get(FIRST_GUESS, b"")[:_MAX_GUESS_BYTES], type=Diagnosis)
    except (DecodeError, UnicodeError, RecursionError):
        return None


def difference(recorded: Diagnosis, seen: Diagnosis) -> str:
    """Says in a clause why a replay (`seen`) shows another mistake than its recording did.

    Returns an empty string if nothing contradicts the recording.
    """
    if recorded.stack and seen.stack and recorded.stack != seen.stack:
        return "the recorded crash has another stack"
    if None not in (recorded.upsets, seen.upsets) and recorded.disputed != seen.disputed:
        where = "here" if seen.disputed else "in the recording"
        return f'only {where} do the replicas disagree on "{seen.disputed or recorded.disputed}"'
    if seen.disputed and recorded.disputed:
        return ""  # which change then made the replicas write is chance
    if recorded.is_course_certain and seen.is_course_certain and recorded.timing != seen.timing:
        return f"in the recording {_TIMINGS[recorded.timing]}, and here {_TIMINGS[seen.timing]}"
    is_comparable = recorded.subject.split()[:1] == seen.subject.split()[:1]
    then, now = (recorded.said or (), seen.said or ()) if is_comparable else ((), ())
    shared_races = recorded.races & seen.races
    shared = min(len(then), len(now)) or 1  # a short run may not have had the earlier one
    # Replicas that were all out of touch log nothing, where in the recording only some were.
    was_deaf = bool(seen.upsets) and not now
    # After many changes in quick succession, the last may have left nothing new to log.
    is_blurred = recorded.has_long_history and not then and "same-thing-changing" in shared_races
    if seen.history and then[-shared:] != now[-shared:] and not (was_deaf or is_blurred):
        return (
            f"after the last change to {seen.subject} the controller's state went to "
            f"{_in_words(then)} in the recording, and to {_in_words(now)} here"
        )
    if now and recorded.is_said_at_once and seen.is_said_at_once is False:
        return (
            f"the controller's state went to {_in_words(now[-1:])} in answer to the last change in "
            "the recording, as in a race, and here only after a rest"
        )
    if recorded.upsets is not None and (upsets := set(seen.upsets or ()) - set(recorded.upsets)):
        return f'here the controller logs "{min(upsets)}", and in the recording it did not'
    # A race that the recording lacks is a difference, unless the controller logged the same two
    # states in both runs. That is stronger evidence than how closely the inputs were spaced.
    new = seen.races.difference(recorded.circumstances)
    if "replicas-apart" in recorded.circumstances and not recorded.races:
        new -= {"takeover"}  # the fault that brings one was there, and nothing else explains it
    if not seen.news and all("reconnection" in each.circumstances for each in (recorded, seen)):
        new -= {"takeover"}  # which replica gets a switch that has come back is chance
    if new and len(set(now)) < 2:
        race = "a takeover" if "takeover" in new else f"another change to {seen.subject}"
        return f"here the news races with {race}, and in the recording it did not"
    return ""


def may_be_a_new_bug(recorded: Diagnosis, seen: Diagnosis) -> str:
    """Like `difference`, for a replay with faults that the recording lacks. Those may well set off
    another bug, so it is enough that they have destroyed something that no recorded fault did, or
    that its replicas are left saying things that the recorded ones did not.
    """
    lost = {*seen.circumstances, *seen.earlier} - {*recorded.circumstances, *recorded.earlier}
    if losses := lost & _LOSSES.keys():
        return f"only here {_LOSSES[min(losses)]}"
    new = set(seen.talk or ()).difference(recorded.talk or ())
    if recorded.talk is not None and 4 * len(new) > len(seen.talk or ()):
        return f'only here do the replicas keep saying "{max(sorted(new), key=len)}"'
    return difference(recorded, seen)


def is_one_mistake(recorded: Diagnosis, seen: Diagnosis) -> bool:
    """Whether a replay shows the recorded mistake so clearly that the place of its harm does not
    matter. That takes more than the lack of a `difference`.

    Either the same disagreement did both harms. Or the controller got the very same input wrong
    while a replica was out of touch, and no kind of message was lost only in the replay.
    """
    losses = (each for each in seen.circumstances if each.endswith("-lost"))
    is_same_news = (
        seen.news_input is not None
        and recorded.news_input == seen.news_input
        and "replicas-apart" in set(recorded.circumstances).intersection(seen.circumstances)
        and bool(seen.upsets)
        and set(recorded.circumstances).issuperset(losses)
    )
    is_shown = is_same_news or recorded.disputed == seen.disputed != ""
    return is_shown and recorded.invariant == seen.invariant and not difference(recorded, seen)


_TIMINGS = {
    "at-once": "the harm came at once",
    "undone": "a timer brought the harm",
    "request-lost": "a role request was lost",
    "request-refused": "a role request was refused",
    "unclear": "the harm showed only after other changes",
}


def _in_words(said: tuple[str, ...]) -> str:
    return " and then ".join(f'"{each}"' for each in said) or "nothing new"
