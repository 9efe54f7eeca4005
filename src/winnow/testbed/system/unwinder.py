"""Reads the stack of a thread that is stopped at its death, with elfutils' libdw.

clock/native/deaths.c runs this file as a program, with only the standard library. Its standard
input is the process's memory, and its argument has the thread's registers. It prints a
`CallStack` (see trace/stacks.py) as JSON, or nothing if the process is exiting after a fault that
it has survived.

No separate file of symbols is read, so that a crash has the same name on every machine.
"""

import ctypes
import json
import os
import re
import runpy
import sys
import zlib
from collections import Counter
from contextlib import suppress
from ctypes import CFUNCTYPE, POINTER, byref, c_bool, c_char_p, c_int, c_uint64, c_void_p
from functools import cache
from itertools import takewhile
from pathlib import Path

_OWN, _OVERFLOW, _SENT = range(3)  # the origins of a signal
_STACK_POINTER, _COUNTER = 7, 16  # among the registers
_MOST_FRAMES, _MOST_TOLD = 512, 32
_LONGEST_NAME = 200
_MEMORY = 0
_START_TIME = 19  # among the fields of /proc/PID/stat that follow the name
_REFUSALS = -4, -31  # SIGILL and SIGSYS
_TRAPS = b"\x0f\x0b", b"\x0f\xb9"  # ud2 and ud1, with which compilers end a program
_GO_PANIC, _GO_SECTION = 2, b"Go\0\0"  # its status, and the owner of a note in its programs
# These only pass a fault on, or differ between processors, as __strlen_avx2 and __strlen_evex do.
_SYSTEM_FILE = re.compile(r"(?:ld|lib(?:c|m|pthread|gcc_s|stdc\+\+|c\+\+(?:abi)?|\w*san))[.-]")
_SYSTEM_FUNCTION = re.compile(
    r"__|_IO_|(?:_start|abort|raise|gsignal|kill|pthread_kill|malloc_printerr|_int_\w+)$"
    r"|(?:std|core|alloc)::"
)
_DEEPEST_IN_THE_C_LIBRARY = 8
_INTERPRETER = re.compile(r"(?:lib)?(?:python|ruby|perl)(?:\d|\.so|$)")
_RETURN_FROM_A_HANDLER = b"\x48\xc7\xc0\x0f\0\0\0\x0f\x05"  # the call of rt_sigreturn


class _File:
    def __init__(self, name: str, path: Path, start: int) -> None:
        self.name, self.path, self.start, self.end = name, path, start, start
        self.module: c_void_p | None = None


class _Process:
    def __init__(self, thread: int) -> None:
        self._thread, self._libdw = thread, ctypes.CDLL("libdw.so.1")
        for name in ("dwfl_begin", "dwfl_report_elf"):
            getattr(self._libdw, name).restype = c_void_p
        self._libdw.dwfl_module_addrinfo.restype = c_char_p
        self._finds_nothing = CFUNCTYPE(c_int)(lambda: -1)
        self._finders = (c_void_p * 4)(*[ctypes.cast(self._finds_nothing, c_void_p)] * 2)
        self._session = c_void_p(self._libdw.dwfl_begin(self._finders))
        self._files = _mapped_files(thread)
        self.has_a_c_library = any(_SYSTEM_FILE.match(file.name) for file in self._files)
        for file in self._files:
            words = os.fsencode(file.name), os.fsencode(file.path), -1, c_uint64(file.start), False
            module = file.path.is_file() and self._libdw.dwfl_report_elf(self._session, *words)
            file.module = c_void_p(module) if module else None
        self._libdw.dwfl_report_end(self._session, None, None)

    def file_at(self, address: int) -> _File | None:
        return next((it for it in self._files if it.start <= address < it.end), None)

    def unwind(self, registers: list[int]) -> list[int]:
        """The address of each frame, the innermost first. A caller's lies within its call."""
        libdw, addresses = self._libdw, list[int]()

        def read(_session: int, address: int, word: "ctypes._Pointer[c_uint64]", _: int) -> bool:
            word[0] = int.from_bytes(data := _read(address, 8), "little")
            return len(data) == 8

        def begin(thread: int, _: int) -> bool:
            values = (c_uint64 * len(registers))(*registers)
            return bool(libdw.dwfl_thread_state_registers(c_void_p(thread), 0, len(values), values))

        def note(frame: int, _: int) -> int:
            address, is_exact = c_uint64(), c_bool()
            if not libdw.dwfl_frame_pc(c_void_p(frame), byref(address), byref(is_exact)):
                return 1
            addresses.append(address.value - (not is_exact.value))
            return len(addresses) == _MOST_FRAMES

        hooks = (
            CFUNCTYPE(c_int)(lambda: self._thread),
            CFUNCTYPE(c_bool)(lambda: True),
            CFUNCTYPE(c_bool, c_void_p, c_uint64, POINTER(c_uint64), c_void_p)(read),
            CFUNCTYPE(c_bool, c_void_p, c_void_p)(begin),
        )
        table = (c_void_p * 6)(*(ctypes.cast(each, c_void_p) for each in hooks))
        libdw.dwfl_attach_state(self._session, None, self._thread, table, None)
        on_frame = CFUNCTYPE(c_int, c_void_p, c_void_p)(note)
        libdw.dwfl_getthread_frames(self._session, self._thread, on_frame, None)
        return addresses

    def frame_at(self, address: int) -> tuple[str, str, str, int]:
        """A `StackFrame`. Code that was made at run time has no file, and no lasting address."""
        if not (file := self.file_at(address)) or not file.module:
            return "", "", "", 0
        offset, symbol = c_uint64(), (c_uint64 * 3)()  # its size comes last
        name = self._libdw.dwfl_module_addrinfo(
            file.module, c_uint64(address), byref(offset), symbol, None, None, None
        )
        function = _plain(name) if name and offset.value < symbol[2] else ""
        return function, file.name, _checksum(file.path), address - file.start


def _read(address: int, size: int) -> bytes:
    with suppress(OSError, OverflowError):
        return os.pread(_MEMORY, size, address)
    return b""


def _mapped_files(thread: int) -> list[_File]:
    proc, files = Path(f"/proc/{thread}"), list[_File]()
    root, program = str((proc / "root").readlink()).rstrip("/"), str((proc / "exe").readlink())
    for line in os.fsdecode((proc / "maps").read_bytes()).splitlines():
        addresses, _, offset, _, _, *names = line.split(maxsplit=5)
        if not (names and names[0].startswith("/")):
            continue
        start, end = (int(each, 16) for each in addresses.split("-"))
        inside = names[0].removeprefix(f"{root}/").lstrip("/")
        path = proc / "exe" if names[0] == program else proc / "root" / inside
        if not (files and files[-1].path == path):
            name = Path(inside.removesuffix(" (deleted)")).name
            files.append(_File(name, path, start - int(offset, 16)))
        files[-1].end = end
    return files


def _start_of(thread: int) -> bytes:
    with Path(f"/proc/{thread}/exe").open("rb") as program:
        return program.read(1 << 13)


@cache
def _checksum(path: Path) -> str:
    checksum = 0
    with path.open("rb") as file:
        while part := file.read(1 << 20):
            checksum = zlib.crc32(part, checksum)
    return f"{checksum:08x}"


@cache
def _plain(symbol: bytes) -> str:
    """A function's name without what a compiler adds, as in `reroute.part.0` or Rust's hash."""
    name = re.sub(
        rb"17h[0-9a-f]{16}E$", b"E", re.sub(rb"(?:\.[a-z_]+\.\d+|\.cold|@.*)+$", b"", symbol)
    )
    with suppress(OSError):
        demangle = ctypes.CDLL("libstdc++.so.6")["__cxa_demangle"]
        demangle.restype = c_char_p
        name = (name.startswith(b"_Z") and demangle(name, None, None, None)) or name
    return name.decode(errors="replace")


def _own_name(function: str) -> str:
    """Leaves out the arguments of a function of C++, and the type that a template's begins with."""
    name, count = function, 1
    while count:
        name, count = re.subn(r"<[^<>]*>", "", name)
    return re.split(r" (?!new|delete)", re.split(r"[(<]", name)[0].strip())[-1]


def read_stack(facts: list[int], exit_status: int | None) -> dict[str, object] | None:
    thread, origin, caught_at, caught_origin, *registers = facts
    process = _Process(thread)
    if not _read(registers[_COUNTER], 1):  # it has called a bad pointer, so begin at the caller
        returns_to = int.from_bytes(_read(registers[_STACK_POINTER], 8), "little")
        registers[_COUNTER], registers[_STACK_POINTER] = (
            returns_to - 1,
            registers[_STACK_POINTER] + 8,
        )
    addresses = process.unwind(registers)
    if caught_at in addresses[1:] and caught_at:
        addresses, origin = addresses[addresses.index(caught_at, 1) :], caught_origin
    elif exit_status is not None:
        # Go leaves its handler before it panics. Its log has the stack.
        is_go = exit_status == _GO_PANIC and _GO_SECTION in _start_of(thread)
        return {} if is_go else None
    if origin == _SENT:
        return {"doubt": "the signal was sent to it, and found it just anywhere"}
    frames = []
    for address in addresses:
        if _RETURN_FROM_A_HANDLER in _read(address, len(_RETURN_FROM_A_HANDLER) + 1):
            break  # a timer's handler, say, which may have interrupted anything
        function, file, *_ = frame = process.frame_at(address)
        if not (_SYSTEM_FILE.match(file) or _SYSTEM_FUNCTION.match(_own_name(function))):
            frames.append((function[:_LONGEST_NAME], *frame[1:]))
    if not any(file for _, file, *_ in frames):
        return {"doubt": "its stack has no frame of the program's own files"}
    cycle = [frame for frame, times in Counter(frames).items() if times > 2]
    if origin == _OVERFLOW and cycle:
        return {"frames": sorted(cycle)[:_MOST_TOLD], "is_overflow": True}
    # An interpreter calls one function in several ways, by how often it has called that before.
    frames = [*takewhile(lambda frame: not _INTERPRETER.match(frame[1]), frames)] or frames[:1]
    # A static program that is stripped does not show where its C library ends.
    is_unsure = not (frames[0][0] or process.has_a_c_library)
    unsure = _DEEPEST_IN_THE_C_LIBRARY * is_unsure
    return {"frames": [*dict.fromkeys(frames)][:_MOST_TOLD], "unsure": unsure}


def birth_of(pid: int) -> tuple[int, int, int] | None:
    """The checksum of a process's command line, and then two numbers that grow with each birth."""
    with suppress(OSError):
        command, stat = (Path(f"/proc/{pid}", name).read_bytes() for name in ("cmdline", "stat"))
        return zlib.crc32(command), int(stat.rpartition(b")")[2].split()[_START_TIME]), pid
    return None


def _pythons_stack(pid: int) -> list[str]:
    """The lines that processes/native/python_stack.c has had `faulthandler` write, if any."""
    with suppress(OSError):
        last = max(Path(f"/proc/{pid}/fd").iterdir(), key=lambda it: int(it.name), default=None)
        if last and "winnow-python-stack" in last.readlink().name:
            current = last.read_text(errors="replace").partition("Current thread")
            return "".join(current[1:]).splitlines()[:_MOST_TOLD]
    return []


if __name__ == "__main__":
    pid, status, *facts = map(int, sys.argv[1].split())
    try:
        stack = read_stack(facts, status if status >= 0 else None)
    except OSError as error:
        stack = None if status >= 0 else {"doubt": f"its stack could not be read ({error})"}
    if stack is not None:
        news = f"\nbirth {pid} {json.dumps(birth_of(pid))}"
        news += f"\npython {pid} {json.dumps(_pythons_stack(facts[0]))}"
        if status in _REFUSALS and _read(facts[-1], 2) not in _TRAPS:
            news += f"\nrefused {pid}"
        os.write(1, f"{news}\nstack {pid} {json.dumps(stack)}\n".encode())
    if stack is not None and (cores := os.environ.get("WINNOW_CORES")):
        write_core = runpy.run_path(str(Path(__file__).with_name("core_file.py")))["write_core"]
        write_core(Path(cores), _MEMORY, facts[0], max(-status, 0), facts[4:])
