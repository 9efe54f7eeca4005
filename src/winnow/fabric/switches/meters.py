"""The meter table: what meter-mods do to it, and which real frames exceed a meter's rate.

Each band is a token bucket, as in Open vSwitch. A band of 10 packets a second with a burst of 3
lets three frames through at once, and then one in every 0.1 s. The frames that the invariants
imagine are below every rate, so they never come here.
"""

from struct import Struct as Layout

from msgspec import Struct

from winnow.fabric.openflow.wire import Error, RefusalError, split_elements

METER_MOD = Layout("!8xHHI")
METER_ADD, METER_MODIFY, METER_DELETE = range(3)
KBPS, PKTPS, BURST, STATS = 1, 2, 4, 8
DROP_BAND = 1

METER_MAX = 0xFFFF0000
# Two meters that no entry can name. Our switches have no slow path, so that one meters nothing.
METER_SLOWPATH, METER_CONTROLLER, METER_ALL = 0xFFFFFFFD, 0xFFFFFFFE, 0xFFFFFFFF

MAX_METERS = 4096
MAX_BANDS = 8
_DROP_BAND_BODY = Layout("!II4x")


class Band(Struct, gc=False):
    rate: int  # kilobits or packets a second
    depth: int  # of its bucket, in the same unit
    tokens: float
    packet_count: int = 0
    byte_count: int = 0


class MeterEntry(Struct, gc=False):
    id: int
    flags: int
    bands: tuple[Band, ...]
    wire: bytes  # the bands as the controller wrote them
    added_s: float
    filled_s: float
    packet_count: int = 0
    byte_count: int = 0

    def admits(self, size_bytes: int, now_s: float) -> bool:
        self.packet_count += 1
        self.byte_count += size_bytes
        cost = 1 if self.flags & PKTPS else size_bytes * 8 / 1000
        elapsed_s, self.filled_s = now_s - self.filled_s, now_s
        exceeded = []
        for band in self.bands:
            band.tokens = min(band.tokens + band.rate * elapsed_s, band.depth)
            if band.tokens >= cost:
                band.tokens -= cost
            else:
                exceeded.append(band)
        if exceeded:
            dropper = max(exceeded, key=lambda band: band.rate)
            dropper.packet_count += 1
            dropper.byte_count += size_bytes
        return not exceeded


def parse_meter(message: bytes, now_s: float) -> MeterEntry:
    """The meter that an add or a modify describes."""
    _, flags, meter_id = METER_MOD.unpack_from(message)
    wire = message[METER_MOD.size :]
    if not (0 < meter_id <= METER_MAX or meter_id in (METER_SLOWPATH, METER_CONTROLLER)):
        raise RefusalError(Error.METER_INVALID, "the meter's number is a reserved one")
    if flags & ~(BURST | STATS) not in (KBPS, PKTPS):
        raise RefusalError(Error.METER_BAD_FLAGS, "a meter counts either kilobits or packets")
    bands = []
    for band_type, body in split_elements(wire, Error.BAD_LEN, "a band"):
        if band_type != DROP_BAND:
            raise RefusalError(Error.METER_BAD_BAND, "only bands that drop are supported")
        rate, burst = _DROP_BAND_BODY.unpack(body)
        if not rate:
            raise RefusalError(Error.METER_BAD_RATE, "a band has a rate of 0")
        depth = burst if flags & BURST and burst else rate
        bands.append(Band(rate, depth, tokens=depth))
    if not 1 <= len(bands) <= MAX_BANDS:
        raise RefusalError(Error.METER_OUT_OF_BANDS, f"a meter has 1 to {MAX_BANDS} bands")
    return MeterEntry(meter_id, flags, tuple(bands), wire, added_s=now_s, filled_s=now_s)


class Meters:
    def __init__(self) -> None:
        self.by_id: dict[int, MeterEntry] = {}

    def require(self, meter_id: int | None) -> None:
        if meter_id is not None and (meter_id > METER_MAX or meter_id not in self.by_id):
            raise RefusalError(Error.METER_INVALID, "an instruction names a missing meter")

    def add(self, meter: MeterEntry) -> None:
        if meter.id in self.by_id:
            raise RefusalError(Error.METER_EXISTS)
        if len(self.by_id) >= MAX_METERS:
            raise RefusalError(Error.METER_OUT_OF_METERS, f"a switch holds {MAX_METERS} meters")
        self.by_id[meter.id] = meter

    def modify(self, meter: MeterEntry) -> bool:
        """Returns whether the meter is now any different."""
        old = self.by_id.get(meter.id)
        if old is None:
            raise RefusalError(Error.METER_UNKNOWN)
        if (old.flags, old.wire) == (meter.flags, meter.wire):
            return False
        old.flags, old.bands, old.wire = meter.flags, meter.bands, meter.wire
        return True

    def delete(self, meter_id: int) -> set[int]:
        """Returns the meters that went."""
        gone = set(self.by_id) if meter_id == METER_ALL else self.by_id.keys() & {meter_id}
        for each in gone:
            del self.by_id[each]
        return gone

    def admits(self, meter_id: int, size_bytes: int, now_s: float) -> bool:
        meter = self.by_id.get(meter_id)
        return meter is None or meter.admits(size_bytes, now_s)
