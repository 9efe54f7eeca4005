"""An event loop in simulated time, on which whole machines can be paused or killed."""

import asyncio
import contextvars
import selectors
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from typing import Any

_MACHINE: contextvars.ContextVar["Machine | None"] = contextvars.ContextVar("machine", default=None)


@dataclass(eq=False)
class Machine:
    """Everything that is started through `run` belongs to it, with all that this starts."""

    name: str
    clock_offset_s: float = 0.0
    is_paused: bool = False
    is_dead: bool = False
    backlog: list[tuple[Callable[[], object], contextvars.Context]] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.context = contextvars.copy_context()
        self.context.run(_MACHINE.set, self)

    def run(self, coroutine: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        return asyncio.get_running_loop().create_task(coroutine, context=self.context.copy())

    def resume(self) -> None:
        self.is_paused = False
        backlog, self.backlog = self.backlog, []
        for callback, context in backlog:
            asyncio.get_running_loop().call_soon(callback, context=context)


class _Selector(selectors.SelectSelector):
    now_s = 0.0

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        assert timeout is not None, "everything waits, and for nothing"
        self.now_s += timeout
        return []


class SimulatedLoop(asyncio.SelectorEventLoop):
    def __init__(self) -> None:
        self._clock = _Selector()
        self.is_over = False  # from then on the dead run too, so that they can be cancelled
        super().__init__(self._clock)

    @property
    def true_time_s(self) -> float:
        return self._clock.now_s

    def time(self) -> float:
        return self._clock.now_s + _offset_s()

    def call_soon(self, callback: Any, *args: Any, context: Any = None) -> Any:  # type: ignore[override]
        return super().call_soon(self._gate, partial(callback, *args), context, context=context)

    def call_at(self, when: float, callback: Any, *args: Any, context: Any = None) -> Any:  # type: ignore[override]
        gated = partial(self._gate, partial(callback, *args), context)
        return super().call_at(when - _offset_s(), gated, context=context)

    def run_in_executor(self, executor: Any, func: Any, *args: Any) -> Any:  # type: ignore[override]
        done = self.create_future()
        try:
            done.set_result(func(*args))
        except Exception as error:
            done.set_exception(error)
        return done

    def _gate(self, callback: Callable[[], object], context: contextvars.Context | None) -> None:
        machine = _MACHINE.get()
        if machine is None or self.is_over or not (machine.is_paused or machine.is_dead):
            callback()
        else:
            machine.backlog.append((callback, context or contextvars.copy_context()))


def current_machine() -> Machine | None:
    return _MACHINE.get()


def _offset_s() -> float:
    machine = current_machine()
    return machine.clock_offset_s if machine else 0.0
