"""Collects the records of a run, and writes them to the trace file in batches."""

from collections import deque

from winnow.testbed.errors import FloodError
from winnow.trace.abridging import ABRIDGED, KEPT_BYTES, abridged_record
from winnow.trace.blocks import TraceTooLargeError
from winnow.trace.events import Message, Record
from winnow.trace.file import TraceWriter
from winnow.trace.output import LONGEST_LINE, MOST_LINES, OutputLine

_BATCH_RECORDS, _BATCH_BYTES = 4096, 4 << 20
_NEARLY_FULL = 0.75  # the rest is for the last group of inputs, and for a replay that says more
_FULL = 0.85  # the rest is for the starts of messages, the summary and the attachments
_MAX_RECORDS_IN_ONE_STEP = 1_000_000
_MAX_BYTES_IN_ONE_STEP = 128 << 20
_MAX_WARNINGS = 100


class Recording:
    def __init__(self, writer: TraceWriter | None) -> None:
        self._writer = writer
        self._written = 0
        self._step_began = 0
        self._news_began = 0
        self._unwritten_bytes = 0  # of the steps that have ended since the last write
        self.loss: OSError | TraceTooLargeError | None = None  # why the trace cannot be kept
        self.unwritten: list[Record] = []
        self.events = 0
        self.step_bytes = 0
        self.warnings: dict[str, None] = {}
        self.output: deque[OutputLine] = deque(maxlen=MOST_LINES)

    @property
    def next_position(self) -> int:
        return self._written + len(self.unwritten)

    def add(self, record: Record) -> int:
        self.unwritten.append(record)
        return self._written + len(self.unwritten) - 1

    def add_output(self, time_us: int, replica: int, text: str) -> None:
        self.output.append(OutputLine(self.next_position, time_us, replica, text[:LONGEST_LINE]))

    def rewrite(self, position: int, record: Record) -> None:
        self.unwritten[position - self._written] = record

    def since(self, position: int) -> list[Record]:
        return self.unwritten[position - self._written :]

    def take_news(self) -> list[Record]:
        """Returns the records made since the last call.

        Call it each time that the network has become quiet, because older records are then written
        to the file and no longer kept.
        """
        news = self.since(max(self._news_began, self._written))
        self._news_began = self.next_position
        return news

    def begin_step(self) -> None:
        self._step_began = self.next_position
        self._unwritten_bytes += self.step_bytes
        self.step_bytes = 0

    @property
    def has_room(self) -> bool:
        """Whether the trace can safely take another group of inputs, and all that they cause."""
        if self._writer is None:
            return self.loss is None
        return self._writer.share_used(len(self.unwritten), self._unwritten_bytes) < _NEARLY_FULL

    def check_for_flood(self) -> None:
        count = self.next_position - self._step_began
        if count > _MAX_RECORDS_IN_ONE_STEP or self.step_bytes > _MAX_BYTES_IN_ONE_STEP:
            raise FloodError(
                f"the controller floods: {count:,} messages ({self.step_bytes:,} bytes) came "
                "with no input between them, so the run was stopped"
            )

    def write_before(self, position: int) -> None:
        """Writes the records before this position to the file, if enough have gathered to be worth
        it. That takes a few milliseconds, so call it only when a pause cannot change the outcome of
        a race.
        """
        count = position - self._written
        if count >= _BATCH_RECORDS or (count > 0 and self._unwritten_bytes >= _BATCH_BYTES):
            self._write(count)

    def write_all(self) -> None:
        self._write(len(self.unwritten))

    def _write(self, count: int) -> None:
        batch, self.unwritten = self.unwritten[:count], self.unwritten[count:]
        self._written += count
        self._unwritten_bytes = 0
        try:
            if self._writer and batch:
                self._append(self._writer, batch)
        except (OSError, TraceTooLargeError) as error:
            self._writer, self.loss = None, error  # the run can still come to its verdict

    def _append(self, writer: TraceWriter, batch: list[Record]) -> None:
        """One burst may say more than there is room for, and it may be the one that fails."""
        size_bytes = sum(len(each.data) for each in batch if type(each) is Message)
        if writer.share_used(0, size_bytes) < _FULL:
            writer.append(batch)
            return
        for record in batch:
            if writer.share_used(0, 0) >= _FULL:
                self.warnings[ABRIDGED] = None
                record = abridged_record(record, KEPT_BYTES[1])
            writer.append([record])

    def warn(self, warning: str) -> None:
        if len(self.warnings) < _MAX_WARNINGS:
            self.warnings[warning] = None
