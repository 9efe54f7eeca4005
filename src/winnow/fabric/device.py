"""What the network and the invariants ask of an emulated switch, whichever protocol it speaks."""

from collections.abc import Sequence
from typing import Protocol

from winnow.fabric.frame import Frame
from winnow.fabric.switches.datapath import Effects
from winnow.fabric.switches.pipeline import Forwarding
from winnow.fabric.switches.tables import Rule

__all__ = ["Device", "Effects", "Forwarding", "Rule"]


class Device(Protocol):
    """A switch that does no I/O. Each call that can change it returns all that it did.

    switches/switch.py is the one that speaks OpenFlow, and says what each method means.
    """

    def reboot(self, ports: dict[int, bool], now_s: float) -> Effects: ...

    def connect(self, replica: int) -> Effects: ...

    def disconnect(self, replica: int) -> Effects: ...

    def receive(self, replica: int, message: bytes, now_s: float) -> Effects: ...

    def set_port(self, port: int, link_up: bool) -> Effects: ...

    def take_frame(self, in_port: int, frame: Frame, now_s: float) -> Effects: ...

    def expire(self, now_s: float) -> Effects: ...

    def probe(self, in_port: int, frame: Frame) -> Forwarding: ...

    def tell_apart(
        self, lookups: list[tuple[int, int]], destinations: Sequence[int]
    ) -> set[int]: ...

    def rules(self) -> list[Rule]: ...
