"""The `shell` of `winnow replay --step`: a command, or a terminal, on one machine of a run."""

import os
import select
import sys
import termios
import tty
from contextlib import ExitStack, suppress

from winnow.cli.output import note
from winnow.testbed.processes.member import Member

_COMMAND = 'eval "$WINNOW_LINE"'
# The shell leads a session, so the terminal that it opens becomes its own.
_TERMINAL = 'exec "$(command -v bash || echo sh)" -i <>"$WINNOW_LINE" >&0 2>&0'


class Shell:
    """It has the process's files, variables and image, and each placeholder such as $STATE_DIR."""

    def __init__(self, member: Member, command: str) -> None:
        self._resources, self._terminal = ExitStack(), None
        if not command:
            self._terminal, far_end = os.openpty()
            self._resources.callback(os.close, self._terminal)
            self._resources.callback(os.close, far_end)
            settings = termios.tcgetattr(sys.stdin)
            termios.tcsetwinsize(far_end, termios.tcgetwinsize(sys.stdin))
            self._resources.callback(termios.tcsetattr, sys.stdin, termios.TCSADRAIN, settings)
            tty.setraw(sys.stdin)
        context = member.own_context
        env = {name.upper(): value for name, value in context.placeholders.items()}
        env |= {**context.env, "WINNOW_LINE": command or os.ttyname(far_end)}
        words = "sh", "-c", _COMMAND if command else _TERMINAL
        self._process = member.run(
            words, context=context._replace(env=env), in_image=True, is_untraced=True
        )
        self._resources.callback(self._process.end)

    def is_over(self) -> bool:
        """Passes on what has been typed and printed, and never blocks."""
        is_over = self._process.exit_status is not None
        if (terminal := self._terminal) is not None:
            ends = {sys.stdin.fileno(): terminal, terminal: sys.stderr.fileno()}
            while readable := select.select([terminal] if is_over else [*ends], [], [], 0)[0]:
                data = b""
                with suppress(OSError):
                    os.write(ends[readable[0]], data := os.read(readable[0], 1024))
                if not data:
                    is_over = True
                    break
        if is_over:
            self.close()
            ending = [f"It {self._process.ending}."] if self._process.exit_status else []
            note("\n".join([*self._process.log, *ending]))
        return is_over

    def close(self) -> None:
        self._resources.close()
