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
NESTING = "deep=$(printf 'd/%.0s' $(seq 1500)); mkdir -p $deep/shut/in; chmod 0 $deep/shut"


def run_greedy_controllers(stage: Stage) -> None:
    """The jobs that go past a limit must fail and name it. The one that only nests must succeed."""
    specimen = material.tripwire_specimen(stage.rng, wires=1, flaps=10)
    header, serial = specimen.trace.header, stage.rng.randrange(2**32)
    scripts = {f"{GREEDY}-{name}": f"{each}; {STAY_AWAKE}" for name, each in APPETITES.items()}
    scripts["nesting"] = f'(cd /tmp; {NESTING}) 2>/dev/null; exec "$@"'
    for name, script in scripts.items():
        target = replace(header.target, command=("sh", "-c", script, "sh", *header.target.command))
        trace = replace(specimen.trace, header=replace(header, target=target))
        stage.load.submit_job(specimen._replace(trace=trace), f"{name}-{serial}")
    stage.note("greedy-controllers", stage.lab.workers)
    stage.wait(15, 20)
    # Whatever they have left on the disks must not keep a worker from starting.
    with stage.killed(stage.lab.workers):
        stage.wait(0, 1)
