"""Takes one frame through the mapped tables. It changes nothing in the switch."""

from collections.abc import Iterable, Mapping
from zlib import crc32

from winnow.fabric.device import Forwarding
from winnow.fabric.frame import Frame
from winnow.fabric.grpc.p4.entities import Entities
from winnow.fabric.grpc.p4.entries import P4Action, P4Rule
from winnow.fabric.grpc.p4.pipeline import HEADER_NAMED, TableInfo
from winnow.fabric.openflow.fields import ETH_TYPE, IP_TTL, IPV4_DST, IPV4_SRC
from winnow.trace.targets.devices import DECIDING, Effect


def every_way(
    entities: Entities, ports: Mapping[int, bool], in_port: int, frame: Frame
) -> Forwarding:
    """What a switch does with a frame, and what it would do if that hashed to other members."""
    passages = [(first := P4Passage(entities, ports, in_port, frame), 0)]
    for passage, imposed in passages:
        for at, count in enumerate(passage.counts[imposed:], imposed):
            others = ((*passage.picks[:at], it) for it in range(count) if it != passage.picks[at])
            passages += [(P4Passage(entities, ports, in_port, frame, it), at + 1) for it in others]
    first.result.other_ways = tuple(passage.result for passage, _ in passages[1:])
    first.result.lookups += (each for way in first.result.other_ways for each in way.lookups)
    return first.result


class P4Passage:
    """The state of one frame while it is inside one switch."""

    def __init__(
        self,
        entities: Entities,
        ports: Mapping[int, bool],
        in_port: int,
        frame: Frame,
        picks: tuple[int, ...] = (),
    ) -> None:
        """`picks` stand in for the hash at the first action profiles that the frame meets."""
        self.picks, self.counts = [*picks], list[int]()  # which member it took, and of how many
        self._entities, self._ports, self._in_port = entities, ports, in_port
        self._metadata = 0
        self.frame = frame
        self.for_the_controller: Frame | None = None
        self.result = Forwarding()
        self._run()

    @property
    def _headers(self) -> int:
        return self.frame.headers | self._in_port | self._metadata

    def _run(self) -> None:
        result = self.result
        pipeline = self._entities.pipeline
        is_decided = self._carry_out(pipeline.first.get(ETH_TYPE.read(self.frame.headers), ()), {})
        for place, table in enumerate(() if is_decided else pipeline.order):
            if not _applies(table, headers := self._headers):
                continue
            result.lookups.append((place, headers))
            entry = self._entities.tables.by_id[place].lookup(headers)
            rule = entry.rule if entry else self._entities.defaults.get(place)
            if isinstance(rule, P4Rule):
                result.rule = rule
                action = self._chosen(rule.instructions)
                if self._carry_out(action.effects, dict(action.arguments)):
                    break
        result.to_controller = self.for_the_controller is not None
        if not (result.exits or result.to_controller or result.dropped):
            is_by_an_entry = isinstance(result.rule, P4Rule) and not result.rule.is_default
            result.dropped = "drop-entry" if is_by_an_entry else "no-entry"

    def _chosen(self, action: P4Action) -> P4Action:
        """A group with no live member does nothing."""
        if not (choices := self._entities.choices_of(action)):
            return action
        self.result.floods_or_groups = self.result.hashes_or_readdresses = True
        live = [it for it, port in choices if port is None or self._ports.get(port)] or [action]
        if len(self.picks) == len(self.counts):
            flow = IPV4_SRC.read(self.frame.headers) << 32 | IPV4_DST.read(self.frame.headers)
            self.picks.append(crc32(flow.to_bytes(8)) % len(live))
        self.counts.append(len(live))
        return live[self.picks[len(self.counts) - 1]]

    def _carry_out(self, effects: Iterable[Effect], arguments: dict[str, int]) -> bool:
        """Returns whether the action has decided the frame's fate. It leaves with all the changes
        that the action makes, whatever their order.
        """
        fate = None
        for verb, operands in effects:
            value = self._value_of(operands[-1], arguments) if operands else 0
            if verb in DECIDING:
                fate = verb, value
            elif verb == "set":
                self._set(operands[0], value)
            elif verb == "copy-to-controller":
                self.for_the_controller = self.frame
            elif verb == "decrement-ttl" and IP_TTL.exists_in(self.frame.headers):
                if (ttl := IP_TTL.read(self.frame.headers)) <= 1:
                    self.result.dropped = "ttl-expired"
                    return True
                self.frame = self.frame.with_field(IP_TTL, ttl - 1)
        if fate:
            self._send(*fate)
        return fate is not None

    def _value_of(self, name: str, arguments: dict[str, int]) -> int:
        if name in arguments:
            return arguments[name]
        if name.isdecimal():
            return int(name)
        self.result.hashes_or_readdresses = True
        return HEADER_NAMED[name].read(self._headers)

    def _set(self, name: str, value: int) -> None:
        if header := HEADER_NAMED.get(name):
            self.result.hashes_or_readdresses = True
            if header.exists_in(self.frame.headers):
                self.frame = self.frame.with_field(header, value & header.ones)
            return
        field = self._entities.pipeline.metadata[name]
        ones = (1 << field.bits) - 1
        self._metadata = self._metadata & ~(ones << field.shift) | (value & ones) << field.shift

    def _send(self, verb: str, value: int) -> None:
        result, cpu_port = self.result, self._entities.pipeline.spec.cpu_port
        ports: tuple[int, ...] = (value,) if verb == "forward" else ()
        if verb in ("multicast", "flood"):
            members = self._entities.group(value) if verb == "multicast" else self._ports
            ports = tuple(it for it in members if it == cpu_port or self._ports.get(it))
            ports = tuple(it for it in ports if it != self._in_port)
            result.floods_or_groups, result.dropped = True, "" if ports else "dead-group"
        if verb == "to-controller" or cpu_port in ports:
            self.for_the_controller = self.frame
        result.exits = [(port, self.frame) for port in ports if port != cpu_port]


def _applies(table: TableInfo, headers: int) -> bool:
    """Programs look a header up only if it is valid, as after `if (hdr.ipv4.isValid())`. A table
    that may match anything sees a missing header as zeros.
    """
    needed = (it.header for it in table.keys.values() if it.header and it.kind in ("exact", "lpm"))
    return all(header.exists_in(headers) for header in needed)
