"""Makes the topologies of Mininet's `--topo`, such as `tree,depth=2,fanout=2`.

Switches, ports and hosts have the numbers that Mininet gives them, and all hosts are of one tenant.
"""

import inspect
import re
from collections.abc import Callable, Iterator
from itertools import count, islice

from winnow.trace.errors import BadInputError
from winnow.trace.flaws import suggestion
from winnow.trace.topologies.drawings import CableEnd, Drawing, topology_of
from winnow.trace.topologies.generators import MAX_SWITCHES
from winnow.trace.topologies.topology import Topology

Cables = Iterator[tuple[str, str]]


def _minimal() -> Cables:
    return _single()


def _single(k: int = 2) -> Cables:
    return ((f"h{host}", "s1") for host in range(1, k + 1))


def _linear(k: int = 2, n: int = 1) -> Cables:
    for switch in range(1, k + 1):
        for host in range(1, n + 1):
            yield f"h{switch}" if n == 1 else f"h{host}s{switch}", f"s{switch}"
        if switch > 1:
            yield f"s{switch}", f"s{switch - 1}"


def _tree(depth: int = 1, fanout: int = 2) -> Cables:
    switches, hosts = count(2), count(1)

    def below(switch: str, levels: int) -> Cables:
        for _ in range(fanout):
            child = f"s{next(switches)}" if levels > 1 else f"h{next(hosts)}"
            yield from below(child, levels - 1) if levels > 1 else ()
            yield switch, child

    return below("s1", depth)


# The names of their arguments are Mininet's.
SHAPES: dict[str, Callable[..., Cables]] = {
    "minimal": _minimal,
    "single": _single,
    "linear": _linear,
    "tree": _tree,
}


def generate_as_mininet(spec: str) -> Topology:
    name, *words = spec.replace(" ", "").split(",")
    if name not in SHAPES:
        what = f'there is no such file, and Mininet\'s "{name}" is not supported'
        raise BadInputError(f"{spec}: {what} ({suggestion(name, SHAPES)})")
    keys = list(inspect.signature(SHAPES[name]).parameters)
    sizes = {}
    for usual_key, word in zip(keys, words, strict=False):
        if found := re.fullmatch(rf"(?:({'|'.join(keys)})=)?([1-9][0-9]{{0,8}})", word):
            sizes[found[1] or usual_key] = int(found[2])
    if len(sizes) != len(words):
        example = ",".join([name, *(f"{key}=2" for key in keys)])
        raise BadInputError(f"{spec}: write it like {example}, with numbers above 0")
    too_large = f"{spec}: choose at most {MAX_SWITCHES} switches and hosts"
    try:
        cables = list(islice(SHAPES[name](**sizes), MAX_SWITCHES))
    except RecursionError as error:
        raise BadInputError(f"{spec}: this tree is too deep (use linear)") from error
    if len(cables) == MAX_SWITCHES:
        raise BadInputError(too_large)
    names = sorted({node for cable in cables for node in cable}, key=_numbers_in)
    drawing = Drawing({it: {"role": "host" if it[0] == "h" else "switch"} for it in names})
    for cable in cables:
        drawing.join(*map(CableEnd, cable))
    return topology_of(drawing)


def _numbers_in(name: str) -> list[int]:
    return [int(digits) for digits in re.findall("[0-9]+", name)]
