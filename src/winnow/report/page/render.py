"""Turns an Explanation into HTML. Every value is escaped, since any may come from a controller."""

import base64
import hashlib
import math
import shlex
from functools import cache
from importlib.resources import files

from jinja2 import BaseLoader, ChoiceLoader, Environment, PackageLoader, StrictUndefined

from winnow.report.page.explanation import Explanation
from winnow.report.page.sketch import WIDTH, Point
from winnow.report.page.timeline import Timeline
from winnow.trace.words import counted


@cache
def stylesheet() -> str:
    return (files("winnow.report.page") / "templates" / "style.css").read_text()


def make_environment(*loaders: BaseLoader) -> Environment:
    """Sets up Jinja for the templates of a bug's page, and for any others that `loaders` find."""
    environment = Environment(
        loader=ChoiceLoader([*loaders, PackageLoader("winnow.report.page")]),
        autoescape=True,
        undefined=StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
        auto_reload=False,
    )
    environment.filters |= {
        "counted": counted,
        "duration": duration,
        "lanes_in": _lanes_in,
        "sentence": lambda text: text[:1].upper() + text[1:],
        "shell_word": shlex.quote,
        "thousands": "{:,}".format,
    }
    environment.globals |= {"sketch_width": WIDTH, "arrow_between": _arrow_between}
    return environment


def page_of(explanation: Explanation, file_name: str) -> str:
    """Gives a bug's page as one HTML file, which runs no script and loads nothing."""
    style_hash = base64.b64encode(hashlib.sha256(stylesheet().encode()).digest()).decode()
    template = make_environment().get_template("report.html")
    return template.render(
        told=explanation, file_name=file_name, style=stylesheet(), style_hash=style_hash
    )


def duration(seconds: float) -> str:
    if seconds < 0.1:
        return f"{seconds * 1000:.1f} ms"
    if seconds < 1:
        return f"{seconds * 1000:.0f} ms"
    if seconds < 180:
        return f"{seconds:.2f} s" if seconds < 10 else f"{seconds:.0f} s"
    if seconds < 6000:
        return f"{seconds / 60:.0f} min"
    return f"{seconds / 3600:.0f} h" if seconds < 172_800 else f"{seconds / 86_400:.0f} days"


def _lanes_in(nodes: set[int], timeline: Timeline) -> list[int]:
    return sorted({timeline.lane_of.get(node, len(timeline.lanes) - 1) for node in nodes})


def _arrow_between(start: Point, end: Point, clearance: float, offset: float) -> str:
    """Gives an SVG path for an arrow.

    It stops `clearance` short of both points, and runs `offset` to the right of the straight line,
    so that opposite arrows do not overlap.
    """
    length = math.dist(start, end) or 1.0
    along_x, along_y = (end[0] - start[0]) / length, (end[1] - start[1]) / length
    clearance = min(clearance, length / 3)
    corners = (
        (x + along_x * step - along_y * offset, y + along_y * step + along_x * offset)
        for (x, y), step in ((start, clearance), (end, -clearance))
    )
    return "M" + " L".join(f"{x:.1f} {y:.1f}" for x, y in corners)
