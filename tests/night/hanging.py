"""Controllers that hang, and are fuzzed with no fault that would end that."""

from pathlib import Path

from tests.minimize.toy import make_target
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target

STARVES_ITSELF = """
def react(switch):
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    os.nice(19)  # to spare other tests
    for _ in range(4):
        os.fork()
    while True:
        pass
"""


def never_restarted(folder: Path, code: str) -> Target:
    weights = "drop = 0, hold = 0, controller-crash = 0, controller-pause = 0, partition = 0"
    settings = make_target(folder / "toy", code) / "target.toml"
    settings.write_text(f"{settings.read_text()}[fuzz]\nweights = {{ {weights} }}\n")
    return load_target(settings)
