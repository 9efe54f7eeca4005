"""The `winnow` command.

Each module of commands imports its heavy parts inside the commands, so that start-up, `--help` and
shell completion stay quick.
"""

import os
import select
import sys
import traceback
from typing import Annotated, Any, NoReturn

import typer
from typer.core import TyperGroup

from winnow import __version__
from winnow.cli import demo
from winnow.cli.farm import bisect, bugs, fixes, jobs, night, regress
from winnow.cli.local import export, minimize, onboarding, replay, runs, show, topology
from winnow.cli.operator import admin, backup, nodes, operate
from winnow.cli.output import (
    JSON_WANTED,
    CommandError,
    Status,
    example,
    note,
    print_json,
    printable,
)
from winnow.trace.errors import BadInputError

_HEADINGS = {
    "Get started": "demo init install check topology",
    "Find a failure and shrink it, on this machine": "record fuzz replay minimize",
    "Read a trace or a result": "show report export verify",
    "Check other builds": "fixed regress bisect",
    "Give work to a farm": "night campaign submit status fetch cancel",
    "Keep a farm's list of bugs": "bugs builds rename link mute unmute merge split",
    "Run a farm": "up down configure store coordinator worker",
    "Look after a farm": "stores workers token backup restore",
}


class _Commands(TyperGroup):
    def format_commands(self, ctx: Any, formatter: Any) -> None:
        """Lists them under headings, each with the whole of its first sentence."""
        width = max(map(len, self.commands))
        for heading, names in _HEADINGS.items():
            with formatter.section(heading):
                formatter.write_dl(
                    (name.ljust(width), self.commands[name].get_short_help_str(sys.maxsize))
                    for name in names.split()
                )

    def invoke(self, ctx: Any) -> Any:
        """Gives every failure its exit status. Python's own, 1, would mean a violation."""
        try:
            return super().invoke(ctx)
        except (typer.Exit, typer.TyperException):
            raise
        except BadInputError as error:
            _fail(ctx, str(error), Status.BAD_INPUT)
        except CommandError as error:
            _fail(ctx, str(error), error.status)
        except (KeyboardInterrupt, typer.Abort):
            _fail(ctx, "interrupted", Status.INTERRUPTED)
        except Exception as error:
            if isinstance(error, BrokenPipeError) and _stdout_has_no_reader():
                # Python flushes stdout once more as it exits, and would complain.
                os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
                raise typer.Exit(Status.OUTPUT_CLOSED) from error
            note(traceback.format_exc())
            text = f"internal error: {error!r} (this is a bug in Winnow; please report it)"
            _fail(ctx, text, Status.INTERNAL_ERROR)


def _stdout_has_no_reader() -> bool:
    poller = select.poll()
    poller.register(1, select.POLLERR)
    return bool(poller.poll(0))


def _fail(context: typer.Context, text: str, status: Status) -> NoReturn:
    note(text)
    if context.meta.get(JSON_WANTED):
        print_json({"error": printable(text)})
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
    """Fuzz an OpenFlow controller, and shrink each failing run to the few events that matter.

    Exit status: 0 done, 1 a violation was seen, 2 bad input, 3 refused or unreachable,
    4 no result could be certified, 70 an internal error.
    """


app.add_typer(demo.app)
app.add_typer(onboarding.app)
app.add_typer(runs.app)
app.add_typer(replay.app)
app.add_typer(minimize.app)
app.add_typer(export.app)
app.add_typer(fixes.app)
app.add_typer(regress.app)
app.add_typer(bisect.app)
app.add_typer(show.app)
app.add_typer(topology.app)
app.add_typer(jobs.app)
app.add_typer(night.app)
app.add_typer(bugs.app)
app.add_typer(operate.app)
app.add_typer(backup.app)
app.add_typer(admin.app)
app.add_typer(nodes.app)


def main() -> None:
    app()
