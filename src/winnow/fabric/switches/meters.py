"""A switch's meters: how a METER_MOD changes them, and which frames exceed a meter's rate.

Each band is a token bucket, as in Open vSwitch. A band of 10 packets a second with a burst of 3
lets three frames through at once, and then one in every 0.1 s. Only frames that are really sent are
metered, and not those whose paths are worked out to check the invariants.
"""

from struct import Struct as Layout

from winnow.fabric.openflow.wire import Error, RefusalError, UnsupportedError, split_elements
from winnow.fabric.switches.ports import Counters

METER_MOD = Layout("!8xHHI")
METER_ADD, METER_MODIFY, METER_DELETE = range(3)
KBPS, PKTPS, BURST, STATS = 1, 2, 4, 8
DROP_BAND = 1

METER_MAX = 0xFFFF0000
# No flow entry can name these. The switch has no slow path, so METER_SLOWPATH meters nothing.
METER_SLOWPATH, METER_CONTROLLER, METER_ALL = 0xFFFFFFFD, 0xFFFFFFFE, 0xFFFFFFFF

MAX_METERS = 4096
MAX_BANDS = 8
_DROP_BAND_BODY = Layout("!II4x")


class Band(Counters, gc=False):
    rate: int  # kilobits or packets a second
    depth: int  # the most tokens that its bucket holds, in kilobits or packets
    tokens: float


class MeterEntry(Counters, gc=False):
    id: int
    flags: int
    bands: tuple[Band, ...]
    wire: bytes  # the bands as the controller wrote them
    added_s: float
    filled_s: float

    def admits(self, size_bytes: int, now_s: float) -> bool:
        self.count(size_bytes)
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
            max(exceeded, key=lambda band: band.rate).count(size_bytes)
        return not exceeded


def parse_meter(message: bytes, now_s: float) -> MeterEntry:
    """Parses the meter that a METER_MOD adds or modifies."""
    _, flags, meter_id = METER_MOD.unpack_from(message)
    wire = message[METER_MOD.size :]
    if not (0 < meter_id <= METER_MAX or meter_id in (METER_SLOWPATH, METER_CONTROLLER)):
        raise RefusalError(Error.METER_INVALID, "the meter's number is a reserved one")
    if flags & ~(BURST | STATS) not in (KBPS, PKTPS):
        raise RefusalError(Error.METER_BAD_FLAGS, "a meter counts either kilobits or packets")
    bands = []
    for band_type, body in split_elements(wire, Error.BAD_LEN, "a band"):
        if band_type != DROP_BAND:
            raise UnsupportedError(Error.METER_BAD_BAND, "only bands that drop are supported")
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

    def put(self, meter: MeterEntry, is_new: bool) -> bool:
        """Adds a new meter, or modifies an existing one. Returns whether anything changed."""
        old = self.by_id.get(meter.id)
        if is_new != (old is None):
            raise RefusalError(Error.METER_EXISTS if is_new else Error.METER_UNKNOWN)
        if old is None:
            if len(self.by_id) >= MAX_METERS:
                raise RefusalError(Error.METER_OUT_OF_METERS, f"a switch holds {MAX_METERS} meters")
            self.by_id[meter.id] = meter
        elif (old.flags, old.wire) == (meter.flags, meter.wire):
            return False
        else:
            old.flags, old.bands, old.wire = meter.flags, meter.bands, meter.wire
        return True

    def select(self, meter_id: int) -> list[MeterEntry]:
        """The meters that a request names: the one with this number, or all for METER_ALL."""
        return [each for each in self.by_id.values() if meter_id in (METER_ALL, each.id)]
