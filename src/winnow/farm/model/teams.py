"""Teams share a farm's machines, and nothing else.

Each token belongs to a team, and so does each job, trace and bug that comes of its requests.
frontend/team_view.py keeps a team to its own, and the scheduler shares the workers by weight.
"""

from typing import Annotated, Literal, NamedTuple

from msgspec import Meta

# The team of a token that names none, and of all that was stored before farms had teams. Its
# admins operate the farm.
DEFAULT_TEAM = "default"
DEFAULT_WEIGHT = 1.0

TeamName = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,63}\Z")]
Weight = Annotated[float, Meta(ge=0.01, le=1000)]
# An urgent job goes before its team's other work. It takes nothing from other teams.
Priority = Literal["normal", "urgent"]


class Commission(NamedTuple):
    """For whom a job is done, and how soon."""

    team: str = DEFAULT_TEAM
    priority: Priority = "normal"


USUAL_COMMISSION = Commission()


def within(team: str, name: str) -> str:
    """A form of `name` that no other team can have, as long as users' names hold no line break.

    The default team's names stay as they are, since stored ids were made from them.
    """
    return name if team == DEFAULT_TEAM else f"team {team}\n{name}"
