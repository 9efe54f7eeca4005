"""JUnit XML, which every CI server can show."""

import re
from collections.abc import Sequence
from typing import Literal
from xml.etree.ElementTree import Element, SubElement, indent, tostring

from msgspec import Struct

# XML 1.0 has no way to write these, and a controller's log may hold them.
_FORBIDDEN = re.compile("[\x00-\x08\x0b\x0c\x0e-\x1f\ud800-\udfff\ufffe\uffff]")


class Case(Struct, frozen=True):
    name: str
    outcome: Literal["passed", "failure", "error"]
    message: str = ""
    details: str = ""


def junit_of(suite_name: str, cases: Sequence[Case], seconds: float) -> bytes:
    totals = {
        "tests": str(len(cases)),
        "failures": str(sum(case.outcome == "failure" for case in cases)),
        "errors": str(sum(case.outcome == "error" for case in cases)),
        "time": f"{seconds:.3f}",
    }
    suites = Element("testsuites", totals)
    suite = SubElement(suites, "testsuite", totals, name=_clean(suite_name))
    for case in cases:
        test = SubElement(suite, "testcase", classname=_clean(suite_name), name=_clean(case.name))
        if case.outcome == "passed":
            SubElement(test, "system-out").text = _clean(f"{case.message}\n{case.details}")
        else:
            SubElement(test, case.outcome, message=_clean(case.message)).text = _clean(case.details)
    indent(suites)
    content: bytes = tostring(suites, encoding="utf-8", xml_declaration=True)
    return content + b"\n"


def _clean(text: str) -> str:
    return _FORBIDDEN.sub("\N{REPLACEMENT CHARACTER}", text.strip())
