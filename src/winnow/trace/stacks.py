"""The stack of a process that has died of a fault, and whether two stacks show the same crash.

Winnow reads it from the process (testbed/system/unwinder.py). A crash is known by its top three
functions, not counting the C library's:

    cost+0x1c  reroute  link_down       the recording
    cost+0x1c  reroute  link_down       the same crash
    cost+0x1c  expire   tick            a similar one, since two callers may share one bug
    lease+0x8  expire   tick            another

Within one build, the instruction counts too, since a compiler may have put many functions into one.
A stack overflows in whichever function meets its end, so that crash is known by its recursion.
"""

import signal
from typing import Literal

from msgspec import Struct

TOP_FRAMES = 3
# The stack alone names a death by these. Others may come from one helper for many complaints.
BAD_INSTRUCTIONS = signal.SIGSEGV, signal.SIGBUS, signal.SIGFPE


class StackFrame(Struct, frozen=True, array_like=True):
    function: str  # "" in a stripped file
    file: str  # the name of the program or library, without its folder
    checksum: str  # of that file; "" for code that was made at run time
    offset: int  # in that file

    def __str__(self) -> str:
        return self.function or (f"{self.file}+{self.offset:#x}" if self.file else "generated code")


class CallStack(Struct, frozen=True, omit_defaults=True):
    frames: tuple[StackFrame, ...] = ()  # the program's own, the innermost first
    is_overflow: bool = False  # then they are the frames that repeat, in the order of their names
    doubt: str = ""  # why there are none
    unsure: int = 0  # so many of them may be the C library's

    @property
    def top(self) -> list[StackFrame]:
        """One frame for each of the first functions, however often that calls itself."""
        firsts = {str(frame): frame for frame in reversed(self.frames)}
        return sorted(firsts.values(), key=self.frames.index)[: TOP_FRAMES + self.unsure]

    @property
    def function(self) -> str:
        """The first function that has a name, which lasts from one build to the next."""
        return next((frame.function for frame in self.top if frame.function), "")

    def __str__(self) -> str:
        names = [*map(str, self.top[:TOP_FRAMES])]
        if self.is_overflow:
            return f"a stack overflow in {', '.join(names)}"
        return f"in {', called by '.join(names)}" if names else ""


Likeness = Literal["same", "similar", "another", "cannot tell"]


def compare_stacks(one: CallStack | None, other: CallStack | None) -> Likeness:
    if not (one and one.frames and other and other.frames):
        return "cannot tell"
    if one.is_overflow != other.is_overflow:
        return "another"
    if one.is_overflow:
        # Two recursions may share a dispatcher, and one may take a branch only at times.
        fewer, more = sorted((one.frames, other.frames), key=lambda it: len({*map(str, it)}))
        answers = [_is_among(frame, more) for frame in fewer]
        is_unrelated = all(each is False for each in answers)
    else:
        answers = [*map(_is_one_function, one.top, other.top)]
        first, other_first = one.frames[0], other.frames[0]
        if first.checksum and first.checksum == other_first.checksum:
            answers.append(first.offset == other_first.offset)
        # Another build may have inlined the function into its caller, or ceased to.
        is_unrelated = _is_among(first, other.frames) is _is_among(other_first, one.frames) is False
    if False in answers:
        return "another" if is_unrelated else "similar"
    return "cannot tell" if None in answers else "same"


def _is_one_function(one: StackFrame, other: StackFrame) -> bool | None:
    """None if that cannot be told, as of two builds that were both stripped."""
    if one.function and other.function:
        return one.function == other.function
    if one.checksum and one.checksum == other.checksum:
        return one.offset == other.offset
    return None


def _is_among(frame: StackFrame, frames: tuple[StackFrame, ...]) -> bool | None:
    answers = [_is_one_function(frame, each) for each in frames if each.file == frame.file]
    answers += [True for each in frames if frame.function and each.function == frame.function]
    return True if True in answers else None if None in answers else False
