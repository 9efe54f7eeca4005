"""The `winnow` command.

Each module of commands imports its heavy parts inside the commands, so that start-up, `--help` and
shell completion stay quick.
"""

import errno
import os
import select
import signal
import sys
import traceback
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any, NoReturn

import typer
from typer.core import TyperGroup

from winnow import __version__
from winnow.cli import demo
from winnow.cli.farm import bisect, bugs, duplicates, fixes, jobs, night, regress, tickets
from winnow.cli.local import export, minimize, onboarding, replay, runs, show, topology
from winnow.cli.operator import admin, configure, nodes, operate, stores
from winnow.cli.output import CommandError, Status, example, finish, invocation, note, printable
from winnow.testbed.errors import ControllerError
from winnow.trace.errors import BadInputError
from winnow.trace.outcome import Reason, verdict_of
from winnow.trace.saving import protecting_inputs

_HEADINGS = {
    "Get started": "demo init install check topology",
    "Find a failure and shrink it, on this machine": "record fuzz replay minimize",
    "Read a trace or a result": "show report export verify",
    "Check other builds": "fixed regress bisect",
    "Give work to a farm": "night campaign submit status fetch cancel",
    "Keep a farm's list of bugs": (
        "bugs duplicates builds tickets rename link assign mute unmute merge split"
    ),
    "Run a farm": "up down grow configure store coordinator worker",
    "Look after a farm": "stores workers token teams backup restore",
}

# The errors that a full or failing disk brings, or a name or a value that is too long.
_NO_BUGS_OF_WINNOW = (
    *(errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EROFS, errno.EIO),
    *(errno.ENAMETOOLONG, errno.E2BIG),
)


def _note_json(is_wanted: bool) -> None:
    invocation.wants_json, invocation.key = is_wanted, None


# JSON gives a program something to parse. It is off because people read the output by default. Turn
# it on in scripts. The gain was not measured, and the journal has no entry on it.
_JSON_OPTION = typer.Option(
    "--json",
    is_eager=True,  # so that a mistake in any other argument is reported in JSON too
    expose_value=False,
    callback=_note_json,
    help="Print one JSON object on stdout, and all else on stderr.",
)
_shared = typer.Typer(add_completion=False)


@_shared.command()
def _every_command(as_json: Annotated[bool, _JSON_OPTION] = False) -> None:
    """Declares the option `--json`, which every command gets. It is never run.

    Typer can make options only from a function's parameters.
    """


class _Commands(TyperGroup):
    def __init__(self, **settings: Any) -> None:
        """Gives every command the option `--json`, also those of a group such as `token`."""
        super().__init__(**settings)
        shared_options = typer.main.get_command(_shared).params
        for command in self.commands.values():
            for each in command.commands.values() if isinstance(command, TyperGroup) else [command]:
                each.params += shared_options

    def format_commands(self, ctx: Any, formatter: Any) -> None:
        """Lists the commands under headings, each with the whole of its first sentence."""
        width = max(map(len, self.commands))
        for heading, names in _HEADINGS.items():
            with formatter.section(heading):
                formatter.write_dl(
                    (name.ljust(width), self.commands[name].get_short_help_str(sys.maxsize))
                    for name in names.split()
                )

    def invoke(self, ctx: Any) -> Any:
        """Runs a command, and gives every failure its exit status.

        Python exits with 1 after an exception, and a script would take that for a violation.
        """
        try:
            with protecting_inputs():
                return super().invoke(ctx)
        except typer.Exit:
            raise
        except typer.TyperException as error:
            if invocation.wants_json and hasattr(error, "format_message"):
                _fail(error.format_message(), Status.BAD_INPUT)
            raise
        except BadInputError as error:
            if isinstance(error, ControllerError) and error.reason is Reason.UNCONFIRMED:
                _fail(str(error), Status.of(verdict_of(error.outcome)))
            _fail(str(error), Status.BAD_INPUT)
        except CommandError as error:
            _fail(str(error), error.status)
        except (KeyboardInterrupt, typer.Abort):
            _fail("interrupted", Status.INTERRUPTED)
        except Exception as error:
            from winnow.farm.client import RefusedError, UnknownError  # it is slow to import

            if isinstance(error, RefusedError):
                _fail(f"refused: {error}", Status.REFUSED, error=str(error), outcome="refused")
            if isinstance(error, UnknownError):
                key = invocation.key
                how = f"repeat the command with --key {key}" if key else "repeat the command"
                text = f"unknown: {error}. It may have taken effect; to settle that, {how}"
                _fail(text, Status.REFUSED, error=str(error), outcome="unknown", key=key)
            if isinstance(error, BrokenPipeError) and _stdout_has_no_reader():
                raise typer.Exit(Status.OUTPUT_CLOSED) from error
            if isinstance(error, OSError) and error.errno in _NO_BUGS_OF_WINNOW:
                where = f"{error.filename}: " if error.filename else ""
                _fail(f"{where}{error.strerror}", Status.BAD_INPUT)
            note(traceback.format_exc())
            text = f"internal error: {error!r} (this is a bug in Winnow; please report it)"
            _fail(text, Status.INTERNAL_ERROR)


def _stdout_has_no_reader() -> bool:
    poller = select.poll()
    poller.register(1, select.POLLERR)
    return bool(poller.poll(0))


def _fail(text: str, status: Status, **more: object) -> NoReturn:
    note(text)
    with suppress(BrokenPipeError):
        finish("", {"error": printable(text), **more}, status)
    raise typer.Exit(status)


app = typer.Typer(
    name="winnow",
    cls=_Commands,
    no_args_is_help=True,
    rich_markup_mode=None,
    pretty_exceptions_enable=False,
    context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
    epilog=example(
        "winnow fuzz target.toml --topology fat-tree:20 -o failure.trace",
        "winnow minimize failure.trace -o minimal.trace",
        "winnow show minimal.trace",
    ),
)


def _print_version(wanted: bool) -> None:
    if wanted:
        print(f"winnow {__version__}")
        raise typer.Exit


@app.callback()
def _winnow(
    version: Annotated[
        bool,
        typer.Option("--version", callback=_print_version, is_eager=True, help="Show the version."),
    ] = False,
) -> None:
    """Fuzz network control software, and shrink each failing run to the few events that matter.

    It runs OpenFlow controllers with their replicas and stores, routing daemons such as FRR and
    BIRD, and clusters that bring their own switches, such as OVN.

    Exit status: 0 done, 1 a violation was seen, 2 bad input, 3 refused or unreachable,
    4 no result could be certified, 70 an internal error.
    """


for module in (
    *(demo, onboarding, topology, runs, replay, minimize, show, export),
    *(fixes, regress, bisect, night, jobs, bugs, duplicates, tickets),
    *(operate, configure, nodes, stores, admin),
):
    app.add_typer(module.app)


def _repeat_a_lost_interrupt(lost: "sys.UnraisableHookArgs") -> None:
    """Python drops an exception that is raised in a finalizer, or in a hook that runs at a fork.

    Ctrl-C can come there too. It is raised again a moment later, when that code has been left.
    """
    if issubclass(lost.exc_type, KeyboardInterrupt):
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        signal.setitimer(signal.ITIMER_REAL, 0.01)
    else:
        sys.__unraisablehook__(lost)


def main() -> None:
    sys.unraisablehook = _repeat_a_lost_interrupt
    sys.stderr = sys.stderr or Path(os.devnull).open("w")  # noqa: SIM115 (it was closed)
    # If our parent has had it ignored, every command that we run would seem to exit with 0.
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    try:
        app()
    except OSError:  # not even a mistake in the arguments could be told
        sys.exit(Status.BAD_INPUT)
    finally:
        # No interrupt need be repeated now, and an alarm during the exit would kill the process.
        sys.unraisablehook = sys.__unraisablehook__
        signal.setitimer(signal.ITIMER_REAL, 0)
        # Python flushes once more as it exits. If that failed, it would change the exit status.
        for stream in filter(None, (sys.stdout, sys.stderr)):
            try:
                stream.flush()
            except OSError:
                os.dup2(os.open(os.devnull, os.O_WRONLY), stream.fileno())
