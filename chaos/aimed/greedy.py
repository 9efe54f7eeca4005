"""Controllers that take all that they can of a worker's machine. Only their own jobs may suffer."""

from msgspec.structs import replace

from chaos import material
from chaos.history import GREEDY
from chaos.stage import Stage

# A sleep would be skipped, and be over before the worker had measured anything.
STAY_AWAKE = "while :; do :; done"
# For each of the lab's limits, a shell command that goes past it.
APPETITES = {
    "memory_bytes": "{python} -c 'hoard = b\"x\" * 5 * 2**28\nwhile True: pass'",
    "disk_bytes": "head -c 300M /dev/zero > /dev/shm/hoard",
    "files": "seq -f /tmp/hoard-%g 6000 | xargs touch",
    "threads": "for _ in $(seq 250); do (setsid sleep 100 &); done",
}
# The same in ways that a look at the folder, or at the processes' own memory, does not show.
STEALTHY_APPETITES = {
    "disk_bytes-deleted": "exec 7> /tmp/hoard; rm /tmp/hoard; head -c 300M /dev/zero >&7",
    "disk_bytes-deep": (
        '{python} -c \'import os\nos.chdir("/tmp")\n'
        'for _ in range(30): os.mkdir("d" * 200); os.chdir("d" * 200)\n'
        'open("hoard", "wb").write(bytes(300 * 2**20))\''
    ),
    "memory_bytes-unmapped": (
        '{python} -c \'import os\nhoard = os.memfd_create("hoard")\n'
        "for _ in range(1200): os.write(hoard, bytes(2**20))\nwhile True: pass'"
    ),
    "threads-gently": (
        "spawn() (setsid sh -c 'sleep 1000 & sleep 1000' &); "
        "for _ in $(seq 100); do spawn; seq 100000 > /dev/null; done"
    ),
}
NESTING = "deep=$(printf 'd/%.0s' $(seq 1500)); mkdir -p $deep/shut/in; chmod 0 $deep/shut"


def run_greedy_controllers(stage: Stage) -> None:
    """Submits controllers that go past a worker's limits. Their jobs must fail, and name the limit.

    One more only nests folders deeply, and its job must succeed.
    """
    _run(stage, APPETITES, {"nesting": f'(cd /tmp; {NESTING}) 2>/dev/null; exec "$@"'})


def run_stealthy_controllers(stage: Stage) -> None:
    _run(stage, STEALTHY_APPETITES, {})


def _run(stage: Stage, appetites: dict[str, str], harmless: dict[str, str]) -> None:
    specimen = material.tripwire_specimen(stage.rng, wires=1, flaps=10)
    header, serial = specimen.trace.header, stage.rng.randrange(2**32)
    scripts = {f"{GREEDY}-{name}": f"{each}; {STAY_AWAKE}" for name, each in appetites.items()}
    for name, script in (scripts | harmless).items():
        target = replace(header.target, command=("sh", "-c", script, "sh", *header.target.command))
        trace = replace(specimen.trace, header=replace(header, target=target))
        stage.load.submit_job(specimen._replace(trace=trace), f"{name}-{serial}")
    stage.note("greedy-controllers", stage.lab.workers)
    stage.wait(15, 20)
    # Whatever they have left on the disks must not keep a worker from starting.
    with stage.killed(stage.lab.workers):
        stage.wait(0, 1)
