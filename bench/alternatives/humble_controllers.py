"""Runs the controller at a lower priority than Winnow, so that Winnow seldom waits for it.

Where a kernel shares a core out by session, the session's priority is the one that counts. Without
privileges, the whole machine may change such a priority ten times a second. It lost: see
journal/long-turns.md.
"""

from msgspec.structs import replace

from winnow.testbed.options import Options

_SCRIPT = 'echo 5 > /proc/self/autogroup; exec nice -n 5 "$@"'


def humbled(options: Options) -> Options:
    return replace(options, wrapper=("sh", "-c", _SCRIPT, "sh", *options.wrapper))
