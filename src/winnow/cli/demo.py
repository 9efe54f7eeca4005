"""`winnow demo`: the main job from start to finish, by the commands that a user would type."""

import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Annotated, Any

import typer

from winnow.cli.output import CommandError, Status, example, finish, note
from winnow.onboarding.examples import example_folder
from winnow.trace.words import counted

TOPOLOGY = "leaf-spine:8"
# The sample's other bugs need ten inputs, a timer or luck, and so minutes of a small machine.
BUGS = "KESTREL_BUGS=takeover-gap,lost-update,stuck-handover,leaked-grant,assumed-master"
EVENTS = 6000
MOST_WORKERS = 24
WORKERS_FOR_EACH_RUN = 6
# After the first of these times, the demo stops as soon as it has one result. After the second, it
# gives up.
PATIENCE_S = (60.0, 600.0)

app = typer.Typer()


@app.command(epilog=example("winnow demo"))
def demo(
    out: Annotated[
        Path, typer.Option("--output", "-o", metavar="DIR", help="Where results and pages go.")
    ] = Path("winnow-demo"),
) -> None:
    """Start a farm here, fuzz a sample controller, minimize what fails, and stop again.

    It takes about a minute, and ends with the list of bugs and a page for each.
    """
    from winnow.cli.options import interrupted_by_sigterm

    # A small replay mostly waits for the controller's timers, so a core can take two.
    workers = min(2 * len(os.sched_getaffinity(0)), MOST_WORKERS)
    farm = tempfile.mkdtemp(prefix="winnow-demo-")
    with _sweeper_of(farm) as sweeper, interrupted_by_sigterm():
        shell = _Shell(sweeper)
        try:
            shell.step(f"Starting six stores, three coordinators and {workers} workers")
            up = shell.run("up", "--dir", farm, "--workers", workers, "--detach")
            shell.env |= {"WINNOW_URL": up["url"], "WINNOW_TOKEN": up["token"]}
            shell.step("Fuzzing the sample controller, and minimizing what fails")
            _work(shell, runs=max(workers // WORKERS_FOR_EACH_RUN, 2))
            shell.step("Fetching the results")
            # A failure that is still being searched is listed too, but has no result to show.
            bugs = [bug for bug in shell.run("bugs")["bugs"] if bug["shape"]]
            pages = [_keep(shell, bug, out) for bug in bugs]
            listing = shell.text("bugs")
        finally:
            shell.step("Stopping the farm")
    if not bugs:
        raise CommandError("no failure was certified in time", Status.NOT_CERTIFIED)
    story = shell.text("show", pages[0].with_suffix(".trace"))
    text = f"\nThe first bug:\n\n{story}\nAll of them:\n\n{listing}\nOpen in a browser:\n"
    text += "\n".join(f"  {page.resolve()}" for page in pages)
    finish(text, {"bugs": bugs, "pages": [str(page.resolve()) for page in pages]})


def _sweeper_of(farm: str) -> subprocess.Popen[bytes]:
    """A process that stops the farm and removes its folder once its input is closed.

    That also happens if the demo is killed, and no signal from the terminal reaches it.
    """
    command = [sys.executable, "-P", "-m", "winnow.farm.operate.sweeper", farm]
    return subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True)


class _Shell:
    """Runs `winnow` commands as a user would, and shows each on stderr."""

    def __init__(self, sweeper: subprocess.Popen[bytes]) -> None:
        assert sweeper.stdin is not None
        # Each command keeps the sweeper's input open, so that none starts a node behind its back.
        self._held = [sweeper.stdin.fileno()]
        self.env = dict(os.environ)
        self._began_s = time.monotonic()

    @property
    def seconds(self) -> float:
        return time.monotonic() - self._began_s

    def step(self, title: str) -> None:
        note(f"{self.seconds:3.0f} s  {title}")

    def run(self, *words: object) -> Any:
        note(f"       $ winnow {shlex.join(map(str, words))}")
        return json.loads(self.text(*words, "--json"))

    def text(self, *words: object) -> str:
        command = [sys.executable, "-P", "-m", "winnow", *map(str, words)]
        done = subprocess.run(
            command, env=self.env, capture_output=True, text=True, pass_fds=self._held
        )
        if done.returncode not in (Status.DONE, Status.VIOLATION):
            raise CommandError(done.stderr.strip(), Status.REFUSED)
        return done.stdout


def _work(shell: _Shell, runs: int) -> None:
    """Starts `runs` fuzzing runs on the demo's farm, and waits until their failures are minimized.

    If they yield no minimized trace, it starts more, until the demo's time is up.
    """
    from winnow.farm.client import Client

    client, said = Client(shell.env["WINNOW_URL"].split(","), shell.env["WINNOW_TOKEN"]), ""
    while shell.seconds < PATIENCE_S[1]:
        jobs = list(client.jobs())
        failures = [job for job in jobs if job.kind == "minimize"]
        done = sum(job.state == "done" for job in failures)
        progress = (
            f"{counted(len(jobs) - len(failures), 'run')}, {counted(len(failures), 'failure')}, "
            f"{done} minimized"
        )
        progress += "".join(
            f"; {job.original_inputs} inputs cut to {job.lead.lead_inputs} so far"
            for job in failures
            if job.is_open and job.lead and job.lead.lead_inputs != job.original_inputs
        )
        if jobs and progress != said:
            shell.step(said := progress)
        is_idle = not any(job.is_open for job in jobs)
        if done and (is_idle or shell.seconds > PATIENCE_S[0]):
            for job in jobs:
                if job.is_open:  # it would keep the cores busy while the results are fetched
                    client.cancel(job.job)
            return
        if is_idle:
            options = ("--topology", TOPOLOGY, "--events", EVENTS, "--count", runs)
            shell.run("campaign", _sample(), "--env", BUGS, *options)
        time.sleep(1)


def _keep(shell: _Shell, bug: dict[str, Any], out: Path) -> Path:
    """Fetches a bug's result, verifies it, and gives the path of its page."""
    out.mkdir(parents=True, exist_ok=True)
    result = out / f"{bug['bug']}.trace"
    shell.run("fetch", bug["job"], "-o", result)
    shell.run("verify", result)
    return Path(shell.run("report", result)["path"])


def _sample() -> Path:
    return example_folder("kestrel") / "target.toml"
