"""Puts a diagnosis into one plain sentence, which can be the title of a bug."""

import re

from winnow.diagnosis.record import Circumstance, Course, Diagnosis
from winnow.trace.targets.target import AT_ONCE, HITLESS, NEVER

_NEWS = {
    "link-down": "A link that fails",
    "link-silent": "A link that fails silently",
    "link-lossy": "A link that loses some frames",
    "link-move": "A link that is plugged in elsewhere",
    "link-up": "A link that comes back",
    "switch-down": "A switch that fails",
    "switch-power-loss": "A switch that loses power",
    "switch-up": "A switch that reboots",
    "port-down": "An edge port that fails",
    "port-up": "An edge port that comes back",
    "host-move": "A host that moves",
}
# From the most informative to the least.
_CIRCUMSTANCES: dict[Circumstance, str] = {
    "upgrade": "during an upgrade",
    "half-open": "while a switch's old connection is half open",
    "reordering": "while a switch reorders its flow-mods",
    "disk-full": "while a disk is full",
    "clock-jump": "while a replica's time of day jumps",
    "role-lost": "while a role request or its reply is lost",
    "report-lost": "while a switch's report is lost",
    "write-lost": "while a write to a switch is lost",
    "same-thing-changing": "before its last change is handled",
    "replica-restart": "while a replica restarts",
    "takeover": "during a takeover",
    "replicas-apart": "while replicas are out of touch",
    "reconnection": "while a switch's connection breaks",
    "other-thing-changing": "together with another change",
    "message-lost": "while an OpenFlow message is lost",
}
_HARMS = {
    "dead": "a route into a failed link or switch",
    "misrouted": "a route to the wrong port",
    "loop": "a loop",
    "leak": "a leak to another tenant",
    "forbidden": "a route that a rule forbids",
    "no-entry": "a missing flow entry",
    "not-passed-on": "a frame that the controller does not pass on",
    "drop-entry": "a flow entry that drops frames",
    "not-forwarded": "a kernel that drops packets in spite of its route",
    "kept-by-forwarder": "a forwarder that drops packets",
    "no-gateway": "a router that ignores its hosts' ARP requests",
    "no-host-route": "a host that lacks a route",
}
_COURSES: dict[Course, str] = {
    "never-mended": "leaves {harm} that is never mended",
    "answered-wrongly": "is answered with {harm}",
    "undone": "is handled, but a timer later brings {harm}",
    "unclear": "is followed by {harm}",
}
_FAILURES = ("link-down", "link-silent", "switch-down", "switch-power-loss")
_OF_A_FAILED_THING: dict[Course, str] = {
    "never-mended": "is never routed round",
    "answered-wrongly": "is still written into the routes",
    "undone": "is put back into the routes by a timer",
    "unclear": "is still used for routes",
}
_OF_MASTERSHIP: dict[Course, str] = {
    "request-lost": "A switch is left with no master, because a lost role request is not repeated",
    "request-refused": "A switch is left with no master after it has refused a role request",
    "answered-wrongly": "A master gives up a switch {when}, and no replica takes it over",
    "never-mended": "A switch that loses its master {when} is never claimed again",
}
# What is said in place of a controller's words if the switches are routers.
_OF_ROUTERS = {
    "while a switch's connection breaks": "while a router reboots",
    "while a replica restarts": "while a daemon restarts",
    "while replicas are out of touch": "while routers are out of touch",
    "a missing flow entry": "a missing route",
    "a flow entry that drops frames": "a route that discards packets",
    "The controller leaves": "The routers leave",
    "A replica crashes": "A daemon crashes",
    "A switch": "A router",
    "or switch": "or router",
}
MAX_SENTENCE_LENGTH = 200


def sentence_of(diagnosis: Diagnosis) -> str:
    """Puts a diagnosis into a sentence, such as "A link that fails during a takeover is never
    routed round". It has no full stop.

    It names only the most informative circumstance. In a minimal trace the bug needs that one, but
    in a long trace it may have been there by chance.
    """
    is_implied = diagnosis.news.startswith("switch") and diagnosis.invariant not in AT_ONCE
    found = [each for each in _CIRCUMSTANCES if each in diagnosis.circumstances]
    if diagnosis.is_a_quick_return and "other-thing-changing" in found:
        found.remove("other-thing-changing")
    telling = (each for each in found if each != "reconnection" or not is_implied)
    when = next((_CIRCUMSTANCES[each] for each in telling), "")
    is_hurried = when == _CIRCUMSTANCES["same-thing-changing"]
    if is_hurried and diagnosis.course == "never-mended" and diagnosis.has_long_history:
        when = "again and again"  # a search packs repetitions together, which makes no race of them
    if diagnosis.invariant == "crash":
        sentence = _of_a_crash(diagnosis, when)
    elif diagnosis.invariant in AT_ONCE:
        what = "A forbidden line is logged" if diagnosis.invariant == NEVER else "A thread dies"
        sentence = f"{what} {when} ({diagnosis.harm})"
    elif diagnosis.harm == "no-master":
        sentence = _OF_MASTERSHIP.get(diagnosis.course, "A switch is never claimed {when}")
        sentence = sentence.format(when=when)
    elif diagnosis.disputed:
        sentence = f'Replicas that disagree on "{diagnosis.disputed}" leave {_harm_of(diagnosis)}'
    elif not diagnosis.news:
        sentence = f"The controller leaves {_harm_of(diagnosis)} {when}"
    else:
        when = "" if diagnosis.course == "undone" else when  # the timer fires whatever else goes on
        sentence = f"{_news_in_words(diagnosis.news)} {when} {_outcome_of(diagnosis)}"
    for words, routers_words in _OF_ROUTERS.items() if diagnosis.of_routers else ():
        sentence = sentence.replace(words, routers_words)
    return " ".join(sentence.split()).replace(" ,", ",")[:MAX_SENTENCE_LENGTH]


def _of_a_crash(diagnosis: Diagnosis, when: str) -> str:
    if not diagnosis.stack:
        return f"A replica crashes {when} ({diagnosis.harm})"
    # A Python frame is a file, a function and a line's text. Other stacks begin with the innermost.
    words = diagnosis.stack[-1].split()
    where = words[1] if len(words) > 1 else diagnosis.stack[0]
    named = re.search(r"\w+(?:Error|Exception)\b", diagnosis.harm)
    error = named[0] if named else diagnosis.harm.removesuffix(f" in {where}")
    return f"{error} in {where}"


def _news_in_words(news: str) -> str:
    action, _, name = news.partition(" ")
    if not name:
        return _NEWS.get(action, "A change")
    return f'Undoing "{name}"' if action == "undo" else f'The change "{name}"'


def _outcome_of(diagnosis: Diagnosis) -> str:
    if diagnosis.harm == "dead" and diagnosis.news in _FAILURES:
        return _OF_A_FAILED_THING[diagnosis.course]
    course = "unclear" if diagnosis.invariant == HITLESS else diagnosis.course  # it may yet end
    return _COURSES[course].format(harm=_harm_of(diagnosis))


def _harm_of(diagnosis: Diagnosis) -> str:
    if diagnosis.invariant == HITLESS:
        return "an outage of untouched hosts"
    kind = diagnosis.harm.partition(" ")[0] if diagnosis.subject else ""
    return _HARMS.get(kind, f'a violation of "{diagnosis.invariant}"')
