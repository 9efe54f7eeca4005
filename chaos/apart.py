"""The same check on real machines. Whatever controls those machines brings the faults.

    serve     on each machine: runs one node, starts it again if it ends, and keeps its notes
    harm      on a machine: backs up, restores or wipes a node's folder, or flips a bit in it
    signal    on a machine: pauses, resumes or kills one process of a node
    clients   on a machine of their own: the load, and then the audit
    judge     anywhere: merges the history with the notes and a list of the faults, and checks it

The faults must be over when the load ends, and the run must be under an hour.
coordinator.json needs a webhook with a secret, at a free port of the clients' machine.
`winnow configure --workers` must have named the host of each workers' machine, and three at least.
It may have been given `--no-tls`.
"""

import argparse
import json
import random
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from chaos.audit import Audit, controller_starts, replay_starts
from chaos.client import WINNOW, read_access
from chaos.disks import Disk
from chaos.history import FILE_NAME, Event, History, Recorder, Spell, Struck, read_events
from chaos.load import FULL, Load
from chaos.machine import PARTS, pids_of, send_signal
from chaos.verdict import judge

_STARTS = Path("/tmp/tripwire-starts")
_HARMS: dict[str, Callable[[Disk], None]] = {
    "back-up": Disk.back_up,
    "restore": Disk.restore,
    "wipe": Disk.wipe,
    "flip": lambda disk: print(disk.flip_a_bit(random.Random())),
}


def serve(role: str, name: str, config: Path, disk: Disk, notes: Path) -> None:
    """Runs one node for ever, and starts it again whenever it ends.

    Its log and its notes of replays go to `notes`, which must be on a disk that the faults spare.
    """
    own = config / name if role == "worker" else config
    command = [*WINNOW, role, "--name", name, "--config", str(own / f"{role}.json")]
    if role == "worker":
        _STARTS.touch()
        _STARTS.chmod(0o666)
        settings = json.loads((config / "worker.json").read_text()) | {"shared": [str(_STARTS)]}
        own.mkdir(0o700, exist_ok=True)
        (own / "worker.json").write_text(json.dumps(settings))
        shutil.copy(config / "machines" / f"{socket.gethostname()}.key", own / "machine.key")
        for followed in (disk.folder / "replays.jsonl", _STARTS):
            _follow(followed, notes / f"{name}.{followed.name}")
    with (notes / f"{name}.log").open("ab") as log:
        while True:
            node = subprocess.Popen([*command, "--dir", str(disk.folder)], stdout=log, stderr=log)
            (notes / f"{name}.pid").write_text(str(node.pid))
            node.wait()
            time.sleep(2)


def _follow(source: Path, copy: Path) -> None:
    with copy.open("wb" if source == _STARTS else "ab") as stream:
        command = ["tail", "--lines=+1", "--sleep-interval=0.1", "-F", str(source)]
        subprocess.Popen(command, stdout=stream, stderr=subprocess.DEVNULL)


def clients(config: Path, folder: Path, seed: int, minutes: float) -> None:
    access, recorder = read_access(config), Recorder(folder / FILE_NAME)
    load = Load(access, recorder, FULL, seed, _STARTS)
    with load.receiver.listening():
        load.start()
        print(f"the load began at {time.time():.0f}", flush=True)
        time.sleep(60 * minutes)
        load.stop()
        audit = Audit(access, recorder)
        audit.await_the_jobs()
        audit.await_idle_workers()
        statuses = audit.await_the_jobs()
        audit.read_back(statuses)
        audit.read_bugs(load.merged_bugs, load.split_bugs, load.receiver.taken)
        audit.read_packs()
        audit.read_logs(statuses)
    recorder.close()
    print("the audit is over", flush=True)


def merged_history(folder: Path, faults: Path) -> History:
    """Joins the clients' history, the workers' notes and the list of faults into one history.

    `folder` has a folder of notes from each machine, and `faults` has a JSON event on each line.
    """
    [path] = folder.glob(f"*/{FILE_NAME}")
    logs = folder.glob("*/*.replays.jsonl")
    lines = {line for log in logs for line in log.read_bytes().splitlines()}
    # The workers of one machine all have copies of one count.
    counts = {path.parent: path for path in folder.glob(f"*/*.{_STARTS.name}")}
    events: list[Event] = [*read_events(path), *replay_starts(lines)]
    events += controller_starts(counts.values())
    events += msgspec.json.Decoder(Struck | Spell).decode_lines(faults.read_bytes())
    return History(events)


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m chaos.apart", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    serving = commands.add_parser("serve")
    serving.add_argument("role", choices=("store", "coordinator", "worker"))
    serving.add_argument("name")
    harming = commands.add_parser("harm")
    harming.add_argument("how", choices=_HARMS)
    signalling = commands.add_parser("signal")
    signalling.add_argument("signal", choices=("STOP", "CONT", "KILL"))
    signalling.add_argument("name")
    signalling.add_argument("part", choices=PARTS)
    loading = commands.add_parser("clients")
    loading.add_argument("--seed", type=int, required=True)
    loading.add_argument("--minutes", type=float, required=True)
    judging = commands.add_parser("judge")
    judging.add_argument("--faults", type=Path, required=True)
    for command in (serving, loading):
        command.add_argument("--config", type=Path, required=True, help="from `winnow configure`")
    for command in (serving, harming):
        command.add_argument("--disk", type=Path, required=True)
    for command in (serving, signalling, loading, judging):
        command.add_argument("--notes", type=Path, required=True)
    return parser.parse_args()


def main() -> int:
    given = _arguments()
    if given.command == "serve":
        serve(given.role, given.name, given.config, Disk(given.disk), given.notes)
    elif given.command == "harm":
        _HARMS[given.how](Disk(given.disk))
    elif given.command == "signal":
        pids = pids_of(int((given.notes / f"{given.name}.pid").read_text()), given.part)
        send_signal(pids, signal.Signals[f"SIG{given.signal}"])
    elif given.command == "clients":
        clients(given.config, given.notes, given.seed, given.minutes)
    elif not judge(merged_history(given.notes, given.faults), with_deadlines=True):
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
