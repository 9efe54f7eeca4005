"""Keeps track of the second copies that a job runs beside tasks which may have hung. No I/O.

A task that hangs looks like a slow one, so to stop it early would waste the work of every slow
task. Instead, a copy begins on another machine, and the first answer counts. Say that a result's
file is still not made after 25 s. A copy makes it in 3 s, and the first task is then stopped.

The copy of a replay is a further attempt with a number of its own. Each is recorded once, and the
search seals no verdict until both have ended or stopped.
"""

from dataclasses import dataclass, field

from winnow.farm.messages import Place, Task

MOST_COPIES = 2  # of one task, since two machines may be faulty
MOST_AT_ONCE = 2  # tasks of one job that have copies


@dataclass(eq=False)
class _Race:
    """A task and its copies."""

    latest: Task
    running: dict[str, Place] = field(default_factory=dict)  # by task
    copies: int = 0
    is_won: bool = False


class Copies:
    def __init__(self) -> None:
        self._races: dict[str, _Race] = {}  # by each of its running tasks
        self._due: dict[_Race, None] = {}

    @property
    def due(self) -> list[tuple[Task, list[Place]]]:
        """Each task that needs a copy, with the workers that are at it already."""
        return [(race.latest, [*race.running.values()]) for race in self._due]

    def note_slow(self, task: Task, place: Place) -> None:
        race = self._races.get(task.id)
        if race is None and len({*self._races.values()}) < MOST_AT_ONCE:
            race = self._races[task.id] = _Race(task, {task.id: place})
        if race and race.latest.id == task.id and race.copies < MOST_COPIES and not race.is_won:
            self._due[race] = None

    def note_copy(self, task: Task, copy: Task, place: Place) -> None:
        race = self._races[copy.id] = self._races[task.id]
        del self._due[race]
        race.latest, race.running[copy.id] = copy, place
        race.copies += 1

    def give_up_on(self, task: Task) -> None:
        """Notes that no copy of this task can be made after all."""
        race = self._races[task.id]
        del self._due[race]
        race.copies = MOST_COPIES

    def has_rivals(self, task: Task) -> bool:
        return task.id in self._races and len(self._races[task.id].running) > 1

    def is_beaten(self, task: Task) -> bool:
        """Whether another copy of this task has been answered."""
        return task.id in self._races and self._races[task.id].is_won

    def note_end(self, task: Task, *, is_answered: bool) -> bool:
        """Returns whether another copy still stands for the task, or has done its work."""
        if (race := self._races.pop(task.id, None)) is None:
            return False
        del race.running[task.id]
        race.is_won |= is_answered
        if race.is_won or race.latest.id == task.id:
            self._due.pop(race, None)
        return race.is_won or bool(race.running)
