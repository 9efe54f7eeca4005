"""Rewrites a sample controller's source as it would read if its bugs were real.

A planted bug stands behind a switch that names it, with a comment that explains it and a call that
notes when it fires. A reader who saw those would not need the page. So each switch is replaced by
the branch that it takes, and the notes, the comments and the docstrings are left out.
"""

import ast
import re
from collections.abc import Callable
from typing import Any

_SWITCH = re.compile(r"Bug\.(\w+) (not )?in self\._bugs|self\._fires\('([\w-]+)'\)")
_NOTE = re.compile(r"self\._(bugs\.|suspect)")


class _Unmarker(ast.NodeTransformer):
    def __init__(self, is_on: Callable[[str], bool]) -> None:
        self._is_on = is_on

    def visit(self, node: ast.AST) -> Any:
        if isinstance(node, ast.expr) and (switch := _SWITCH.fullmatch(ast.unparse(node))):
            name = switch[3] or switch[1].lower().replace("_", "-")
            return ast.Constant(self._is_on(name) != bool(switch[2]))
        node = self.generic_visit(node)
        match node:
            case ast.Expr(ast.Constant()) | ast.If(body=[], orelse=[]) | ast.For(body=[]):
                return None
            case ast.Expr(call) if _NOTE.match(ast.unparse(call)):
                return None
            case ast.UnaryOp(ast.Not(), ast.Constant(bool(value))):
                return ast.Constant(not value)
            case ast.If(ast.Constant(value)) | ast.IfExp(ast.Constant(value)):
                return node.body if value else node.orelse
            case ast.If(test, [], orelse):
                return ast.copy_location(ast.If(ast.UnaryOp(ast.Not(), test), orelse, []), node)
            case ast.BoolOp():
                return _simplified(node)
            case ast.FunctionDef(body=[]) | ast.ClassDef(body=[]) | ast.ExceptHandler(body=[]):
                node.body = [ast.Pass()]
        return node


def _simplified(node: ast.BoolOp) -> ast.expr:
    deciding = isinstance(node.op, ast.Or)
    known = [getattr(each, "value", None) for each in node.values]
    if any(value is deciding for value in known):
        return ast.Constant(deciding)
    node.values = [
        each for each, value in zip(node.values, known, strict=True) if not isinstance(value, bool)
    ]
    return node if node.values[1:] else node.values[0]


def unmarked(source: str, is_on: Callable[[str], bool]) -> tuple[list[str], dict[int, int]]:
    """Gives the new lines, and for each old line's number the new number of its statement."""
    tree = _Unmarker(is_on).visit(ast.parse(source))
    text = ast.unparse(tree)
    old, new = (
        [node for node in ast.walk(each) if isinstance(node, ast.stmt)]
        for each in (tree, ast.parse(text))
    )
    numbers = {
        number: after.lineno
        for before, after in zip(old, new, strict=True)
        if hasattr(before, "lineno")
        for number in range(before.lineno, (before.end_lineno or 0) + 1)
    }
    return text.split("\n"), numbers
