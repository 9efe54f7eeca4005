"""Finds the types of all that Winnow sends, stores and serves."""

import ast
import importlib
import inspect
from pathlib import Path
from typing import Any

import msgspec

import winnow
from winnow.farm import messages
from winnow.farm.config import Access
from winnow.farm.frontend.api import admin, bugs, ingest, reading
from winnow.farm.intake.shapes import Problem
from winnow.farm.records import history
from winnow.farm.records.roster import Presence
from winnow.farm.scheduling.claims import Bulletin
from winnow.farm.storage.access import calls
from winnow.farm.storage.blobs import remote
from winnow.farm.storage.ledger import copy, epochs, follower, greeter, routes
from winnow.minimize.entries import Certificate
from winnow.night.book import Book
from winnow.trace.events import Header, Record, Summary

Kinds = dict[str, Any]  # by a name that stays the same from one release to the next

# What these modules decode is a message, a user's file, or gone when its process ends.
_STORE_NOTHING = (
    *("onboarding/", "testbed/", "farm/config.py", "farm/client.py", "farm/coordinator/"),
    *("farm/frontend/web/", "farm/storage/", "farm/worker/"),
)
_SOURCE = Path(winnow.__file__).parent


def _by_name(*kinds: type) -> Kinds:
    return {kind.__name__: kind for kind in kinds}


def between_stores() -> Kinds:
    return _by_name(
        *(calls.LedgerCall, calls.Reply, calls.Report, greeter.Hello, routes.Probe),
        *(follower.LeaderOrder, follower.FollowerReceipt, copy.SnapshotHeader),
        *(epochs.Fence, epochs.Fenced, epochs.Start),
        *(remote.Listing, remote.Stock, remote.Deletion, Access),
    )


def between_workers_and_coordinators() -> Kinds:
    return _by_name(
        *(messages.Heartbeat, messages.Call, messages.Found, Presence),
        *(messages.Order, messages.Taken, messages.OtherRelease, Bulletin),
    )


def stored() -> Kinds:
    """The ledger's records and the contents of blobs, traces and results.

    They are found where the source decodes them, so a new kind is pinned without being listed.
    Only those that go through a generic function are named here.
    """
    kinds = _by_name(Header, Summary, Certificate, Book)
    kinds |= {"a trace's record": Record, "a history's entry": history.Stamped}
    for path in sorted(_SOURCE.rglob("*.py")):
        file = path.relative_to(_SOURCE)
        if not str(file).startswith(_STORE_NOTHING):
            kinds |= _decoded_in(file)
    return kinds


def _decoded_in(file: Path) -> Kinds:
    kinds: Kinds = {}
    text = (_SOURCE / file).read_text()
    for call in ast.walk(ast.parse(text if "msgspec" in text else "")):
        match call:
            case ast.Call(ast.Attribute(attr="Decoder"), [kind]) | ast.Call(
                ast.Attribute(attr="decode"), _, [ast.keyword("type", kind)]
            ):
                module = importlib.import_module(".".join(["winnow", *file.with_suffix("").parts]))
                written = ast.unparse(kind)
                try:
                    found = eval(written, vars(module))
                except NameError:  # the parameter of a generic function
                    continue
                kinds[f"{file.stem}: {written}"] = found
    return kinds


def answers() -> Kinds:
    kinds = _by_name(Problem)
    return kinds | {name: call.return_annotation for name, call in _routes().items()}


def requests() -> Kinds:
    return {
        name: parameter.annotation
        for name, call in _routes().items()
        for parameter in call.parameters.values()
        if isinstance(parameter.annotation, msgspec.StructMeta)
    }


def _routes() -> dict[str, inspect.Signature]:
    every: list[Any] = [
        it for module in (admin, bugs, ingest, reading) for it in module.router.routes
    ]
    return {
        f"{min(route.methods)} {route.path}": inspect.signature(route.endpoint.__wrapped__)
        for route in every
    }
