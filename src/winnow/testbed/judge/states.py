"""Checks the invariants that compare what the replicas have logged. A target file's `[[state]]`
tables give the patterns that pick those values out of the logs.

Say that the pattern is 'link (?P<link>\\S+) is (?P<condition>\\w+)', and the invariant has
`per = ["link"]`. Then each replica has a latest value for each link:

                 link=1-3          link=2-3
    replica 0    condition=up      condition=down
    replica 1    condition=up      condition=up       they disagree on link 2-3
    replica 2    condition=up                         it has said nothing, which is no opinion

What a process said is forgotten when it starts again.
"""

from collections.abc import Callable, Iterator, Sequence

from winnow.testbed.system.addresses import ProcessId
from winnow.trace.crashes import masked
from winnow.trace.targets.declarations import DeclaredInvariant
from winnow.trace.violation import Violation, Witness

_MOST_WITNESSES = 32

Groups = tuple[tuple[str, str], ...]


class StateInvariant:
    def __init__(self, declared: DeclaredInvariant) -> None:
        self.declared = declared
        self.has_judged = False  # whether it has had values that could have broken it
        # By the groups under `per`, and then by who said it.
        self._latest: dict[Groups, dict[ProcessId, Groups]] = {}

    def note(self, speaker: ProcessId, groups: Groups) -> None:
        about = tuple(sorted(group for group in groups if group[0] in self.declared.per))
        values = self._latest.setdefault(about, {})
        if self.declared.where.items() <= set(groups):
            values[speaker] = tuple(sorted(set(groups) - set(about)))
        else:
            values.pop(speaker, None)
        # One leader alone shows that there are not two, but one opinion agrees with nothing.
        self.has_judged |= len(values) >= (2 if self.declared.must == "agree" else 1)

    @property
    def why_idle(self) -> str:
        if not self._latest:
            return "its state was never seen"
        if self.declared.must == "agree":
            return "no two replicas ever had a value to compare"
        return "no line of its state ever matched `where`"

    def forget(self, speaker: ProcessId) -> None:
        for values in self._latest.values():
            values.pop(speaker, None)

    def check(self, counts: Callable[[int], bool]) -> Violation | None:
        """The violation, if the replicas' latest values break the invariant.

        Only the machines for which `counts` is true are compared, since one that is down or cut off
        cannot be expected to know the present value.
        """
        by_place: dict[str, Witness] = {}
        for witness in self._witnesses(counts):
            by_place.setdefault(witness.place, witness)
        witnesses = tuple(by_place.values())[:_MOST_WITNESSES]
        return Violation(self.declared.name, witnesses) if witnesses else None

    def _witnesses(self, counts: Callable[[int], bool]) -> Iterator[Witness]:
        state, must_agree = self.declared.state, self.declared.must == "agree"
        for about, by_speaker in self._latest.items():
            values = list(by_speaker.values())
            if len(set(values)) == (1 if must_agree else len(values)):
                continue  # the usual case, in which nobody's health need be looked up
            said = sorted((who, what) for who, what in by_speaker.items() if counts(who.machine))
            distinct = len({what for _, what in said})
            if distinct > 1 if must_agree else distinct < len(said):
                verb = "disagree" if must_agree else "clash"
                subject = f'"{state}" for {_in_words(about)}' if about else f'"{state}"'
                views = "; ".join(
                    f"replica {who.machine} has {_in_words(what)}" for who, what in said
                )
                text, coarse = f"The replicas {verb} on {subject}: {views}.", f"state {state}"
                # A number, such as a term, can differ between two runs of one bug.
                things = ((name, masked(value.strip("\"'"))) for name, value in about)
                named = [each for each in things if each[1] != "#"]
                place = f"{coarse} for {_in_words(named)}" if named else coarse
                yield Witness(verb, place, text, coarse_place=coarse)


def _in_words(groups: Sequence[tuple[str, str]]) -> str:
    return " ".join(f"{name}={value}" for name, value in groups) or "it"
