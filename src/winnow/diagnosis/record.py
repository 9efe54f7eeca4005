"""A diagnosis, and whether two of them tell of one mistake.

A long recording says less than a minimal trace does. Its harm may have lain hidden until some later
change led a route into it, and much else was going on that had nothing to do with it. So two
diagnoses are not compared for equality. They *differ* only where both are certain and disagree, or
where the shorter run had a race that the recording did not.
"""

import hashlib
from collections import Counter
from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

Course = Literal[
    "never-mended",  # the harm came with the news itself, and has stayed
    "answered-wrongly",  # a write brought it, before the controller had finished with the news
    "undone",  # a write or a timeout brought it after a rest, with nothing to prompt that
    "request-lost",  # the last request to be the switch's master never arrived
    "request-refused",
    "unclear",  # it showed only after other news, or there are no tables to read
]
# From the most telling to the least.
Circumstance = Literal[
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
Likeness = Literal["same", "different", "unsure"]

# Leaving inputs out can bring these about, since it moves the others closer together.
_RACES: frozenset[Circumstance] = frozenset(("same-thing-changing", "takeover"))
_MANY_REPEATS = 3


class Diagnosis(Struct, frozen=True, omit_defaults=True):
    invariant: str
    harm: str  # its manner, whichever path the frame took. For a crash, the error
    subject: str = ""  # what is hurt: "link 7-9", "host h3", "switch 7"
    news: str = ""  # the kind of the change that the controller got wrong: "link-down"
    history: tuple[int, ...] = ()  # the numbers of the last inputs that changed the subject
    course: Course = "unclear"
    # False if it may only look that way: a timer can fire in the middle of an answer.
    is_course_certain: bool = False
    circumstances: tuple[Circumstance, ...] = ()
    # The last two state changes that name the subject, without their numbers: "link damped", "link
    # up". Empty if none came after the news, and None if none came at all.
    said: tuple[str, ...] | None = None
    # These three mean something only in a minimal trace, where the bug needs every input.
    earlier: tuple[Circumstance, ...] = ()  # what had happened in other bursts, and was over
    repeats: int = 0  # how many times the thing in the news had changed
    inputs: tuple[str, ...] = ()  # with no subject: the kinds of change, and the processes at fault
    stack: tuple[str, ...] = ()  # of a crash, the innermost frame last

    @property
    def timing(self) -> str:
        """Whether the harm comes with the news or with the answer to it depends on the path."""
        return "at-once" if self.course in ("never-mended", "answered-wrongly") else self.course

    @property
    def races(self) -> frozenset[Circumstance]:
        """A timer fires whatever else goes on, so its work is no race."""
        return _RACES.intersection(() if self.course == "undone" else self.circumstances)

    def pattern(self) -> str:
        """Of a result's diagnosis: a digest that all roads to one bug should share.

        It leaves out which link or host it was, which kind of fault had each effect, and the inputs
        that only steered a route. It keeps the effect of every fault: two bugs that lose the same
        news differ only in those, and to list them as one would hide one of them.
        """
        around = self.circumstances, self.earlier
        faults = [each for each in self.circumstances if "changing" not in each], self.earlier
        if self.stack:
            essence: object = self.harm, self.stack
        elif self.invariant == "crash":
            essence = self.harm, around if any(around) else self.inputs
        elif not self.subject:
            essence = self.inputs, around
        elif "role-lost" in self.circumstances:
            essence = faults  # a switch that nobody claims gets every later change wrong
        elif self.course == "undone":
            essence = self.harm, self.news, min(self.repeats, _MANY_REPEATS), self.said, faults
        elif self.repeats >= _MANY_REPEATS:
            # Few bugs need the same run of changes, so it makes no difference what else changed.
            essence = self.harm, self.news, self.repeats, faults
        else:
            essence = self.harm, self.news, self.repeats, around
        digest = hashlib.sha256(ascii((self.invariant, essence)).encode())
        return digest.hexdigest()[:12]


def usual_diagnosis(diagnoses: Iterable[Diagnosis | None]) -> Diagnosis | None:
    """Of several replays of the same inputs. Of equally common ones, the first."""
    commonest = Counter(filter(None, diagnoses)).most_common(1)
    return commonest[0][0] if commonest else None


def compare(recorded: Diagnosis, seen: Diagnosis) -> Likeness:
    """`seen` is of a replay that had the recorded violation, from some of the recorded inputs."""
    if difference(recorded, seen):
        return "different"
    # State changes show when a controller went wrong even where its tables do not.
    words_agree = seen.history and recorded.said is not None and len(set(recorded.said)) != 1
    return "same" if words_agree or recorded.timing == seen.timing else "unsure"


def difference(recorded: Diagnosis, seen: Diagnosis) -> str:
    """What shows that the replay had another mistake, as a clause. Empty if nothing does."""
    if recorded.stack and seen.stack and recorded.stack != seen.stack:
        return "the recorded crash has another stack"
    if recorded.is_course_certain and seen.is_course_certain and recorded.timing != seen.timing:
        return f"in the recording {TIMINGS[recorded.timing]}, and here {TIMINGS[seen.timing]}"
    then, now = recorded.said or (), seen.said or ()
    shared = min(len(then), len(now)) or 1  # a short run may not have had the earlier one
    if seen.history and then[-shared:] != now[-shared:]:
        return (
            f"after the last change to {seen.subject} the controller's state went to "
            f"{_in_words(then)} in the recording, and to {_in_words(now)} here"
        )
    # The same change of mind in the controller's own words outweighs how the inputs were spaced.
    new = seen.races.difference(recorded.circumstances)
    if new and len(set(now)) < 2:
        race = "a takeover" if "takeover" in new else f"another change to {seen.subject}"
        return f"here the news races with {race}, and in the recording it did not"
    return ""


TIMINGS = {
    "at-once": "the harm came at once",
    "undone": "a timer brought the harm",
    "request-lost": "a role request was lost",
    "request-refused": "a role request was refused",
    "unclear": "the harm showed only after other changes",
}


def _in_words(said: tuple[str, ...]) -> str:
    return " and then ".join(f'"{each}"' for each in said) or "nothing new"
