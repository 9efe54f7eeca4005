"""Reads the forms of a bug's page, which may have been open while others changed the bug.

Each form carries what its page showed, in fields named `shown_...`. A save changes only what its
author has changed, and is refused if that, or the bug itself, is no longer as it was shown.
"""

import msgspec

from winnow.farm.bugs.records import BugEdit
from winnow.farm.bugs.service import Triage
from winnow.trace.errors import BadInputError

Form = dict[str, list[str]]

_WORDS = {"title": "title", "ticket": "ticket", "owner": "owner", "muted": "reason for muting"}


def edit_of(form: Form) -> BugEdit:
    """The fields that the author has changed. An empty one is cleared."""
    try:
        return msgspec.convert(_changes_in(form), BugEdit)
    except msgspec.ValidationError as error:
        raise BadInputError(f"the form is not valid: {error}") from error


def require_as_shown(triage: Triage, bug: str, form: Form) -> None:
    """Raises BadInputError if the form would act on something that its author has not seen."""
    changes = _changes_in(form)
    if conflicts := _conflicts(triage, bug, form):
        typed = (f"Your {_WORDS[name]} was {text!r}" for name, text in changes.items() if text)
        advice = "Open the bug's page again to make your change"
        raise BadInputError(
            ". ".join([f"nothing was saved, since {' and '.join(conflicts)}", *typed, advice])
        )


def _conflicts(triage: Triage, bug: str, form: Form) -> list[str]:
    found, into = triage.bug(bug), _text(form, "into")
    for named in filter(None, (bug, into)):
        if not (present := triage.bug(named).bug).startswith(named):
            return [f"bug {named} has become part of bug {present} meanwhile"]
    both = {"shown_": found} | ({"shown_into_": triage.bug(into)} if into else {})
    for prefix, each in both.items():
        if {*each.merged} != {*_text(form, f"{prefix}merged").split()}:
            return [f"the merges into bug {each.bug} have been changed meanwhile"]
    if into:
        # The confirmation of a merge says what becomes of both bugs' notes.
        return [
            f"the {words} of bug {each.bug} has been changed meanwhile"
            for prefix, each in both.items()
            for name, words in _WORDS.items()
            if _as_in_a_field(getattr(each, name)) != _text(form, prefix + name)
        ]
    return [
        f"the {_WORDS[name]} has been changed to {getattr(found, name)!r} meanwhile"
        for name, text in _changes_in(form).items()
        if _as_in_a_field(getattr(found, name)) not in (text, _text(form, f"shown_{name}"))
    ]


def _changes_in(form: Form) -> dict[str, str]:
    action = _text(form, "action")
    if action not in ("edit", "mute", "unmute"):
        return {}
    typed = {name: _text(form, name) for name in _WORDS}
    if action == "unmute":
        typed["muted"] = ""
    return {name: text for name, text in typed.items() if text != _text(form, f"shown_{name}")}


def _text(form: Form, name: str) -> str:
    return _as_in_a_field(form.get(name, [""])[0])


def _as_in_a_field(text: str) -> str:
    """A browser drops line breaks from a field of one line, and cannot show a null character."""
    return text.replace("\r", "").replace("\n", "").replace("\0", "\ufffd").strip()
