"""HistoryRead of raw values (OPC 10000-11), from the gateways. Its calls block."""
import struct
from collections import deque
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta

from asyncua import ua
from asyncua.ua.ua_binary import struct_to_binary

from .._native import RowKind
from ..plant import Plant
from ..records import EPOCH, Flow, StoredValue, Variable, microseconds, utc
from .tags import CODES, data_value

PAGE_ROWS = 5000
ANSWER_ROWS = 100_000
HISTORY_DATA = ua.NodeId(ua.ObjectIds.HistoryData_Encoding_DefaultBinary)
TICK = timedelta(microseconds=1)
END_OF_TIME = datetime(9000, 1, 1, tzinfo=UTC)


def page_rows(nodes: int) -> int:
    """For each node of a request. A continuation point leads to the rest."""
    return max(1, min(PAGE_ROWS, ANSWER_ROWS // nodes))


def _given(time: datetime | None) -> datetime | None:
    return None if time is None or time <= ua.get_win_epoch() else min(max(time, EPOCH), END_OF_TIME)


class Query:
    """One page of one node's history. A continuation point is a serial, or backwards a time, so nothing is kept."""

    def __init__(self, plant: Plant, flow: Flow, variable: Variable) -> None:
        self._plant = plant
        self._flow = flow
        self._variable = variable
        self._is_incomplete = False

    def answer(self, details: ua.ReadRawModifiedDetails, continuation: bytes | None,
               most_rows: int) -> ua.HistoryReadResult:
        start, end, wanted = _given(details.StartTime), _given(details.EndTime), details.NumValuesPerNode
        if [start, end, wanted or None].count(None) > 1:
            return ua.HistoryReadResult(ua.StatusCode(ua.StatusCodes.BadHistoryOperationInvalid))
        if continuation and len(continuation) != 8:
            return ua.HistoryReadResult(ua.StatusCode(ua.StatusCodes.BadContinuationPointInvalid))
        place = int(struct.unpack("<Q", continuation)[0]) if continuation else None
        # The first time is included, and the last is not, unless they are the same.
        first = start or end or EPOCH
        last = end if start else None
        is_forward = start is not None and (end is None or start <= end)
        size = min(wanted or most_rows, most_rows)
        if is_forward:
            rows, following = self._forward(first, max(last or END_OF_TIME, first + TICK), size, place or 0)
        else:
            before = first + TICK if place is None else utc(min(place, 2 ** 57))
            rows, following = self._backward((last or EPOCH) + TICK, before, size)
        # Bounds are looked for in other times, whose gaps don't count.
        code = ua.StatusCodes.UncertainDataSubNormal if self._is_incomplete else ua.StatusCodes.Good
        values = [self._value_of(row) for row in rows]
        if details.ReturnBounds and place is None and (not rows or rows[0].time != first):
            values.insert(0, self._bound(first, not is_forward))
        if details.ReturnBounds and following is None and last:
            values.append(self._bound(last + TICK if last == first else last, is_forward))
        if not values and not self._is_incomplete and place is None:
            code = ua.StatusCodes.GoodNoData
        # With one time, the count says where the request ends.
        goes_on = following is not None and (last is not None or wanted > size)
        # Encoding takes long, so it is done here and not in the loop that serves readings.
        data = ua.ExtensionObject(HISTORY_DATA, struct_to_binary(ua.HistoryData(values)))
        return ua.HistoryReadResult(ua.StatusCode(code), struct.pack("<Q", following) if goes_on else None, data)

    def _rows(self, start: datetime, end: datetime, serial: int = 0) -> Iterator[StoredValue]:
        self._is_incomplete = False
        for page, doubt in self._plant._pages(self._flow.name, RowKind.arrival, start, end, serial):
            self._is_incomplete |= bool(doubt)
            yield from (row for row in page if start <= row.time < end)

    def _forward(self, start: datetime, end: datetime, size: int, serial: int) -> tuple[list[StoredValue], int | None]:
        rows: list[StoredValue] = []
        for row in self._rows(start, end, serial):
            # A fail-safe action has no serial, and a restored device's readings may share one.
            if len(rows) >= size and row.serial and row.serial != rows[-1].serial:
                return rows, row.serial
            rows.append(row)
        return rows, None

    def _backward(self, start: datetime, end: datetime, size: int) -> tuple[list[StoredValue], int | None]:
        """Gateways search only forwards, so this looks at ever longer spans before the end."""
        span = timedelta(seconds=2 * (size + 1) * self._flow.period)
        reached = min(end, datetime.now(UTC))
        while True:
            since = start if span >= reached - start else reached - span
            rows = deque(self._rows(since, end), maxlen=size + 1) if since < end else deque()
            if len(rows) > size:
                rows.popleft()
                return list(reversed(rows)), microseconds(rows[0].time)
            if since == start:
                return list(reversed(rows)), None
            span *= 8

    def _bound(self, time: datetime, is_later: bool) -> ua.DataValue:
        rows, _ = self._forward(time, END_OF_TIME, 1, 0) if is_later else self._backward(EPOCH, time + TICK, 1)
        if rows:
            return self._value_of(rows[0])
        return data_value(self._variable, {}, ua.StatusCodes.BadBoundNotFound, time)

    def _value_of(self, row: StoredValue) -> ua.DataValue:
        units = self._variable.units
        has_other_units = row.units.get(self._variable.name, units) not in (units, "")
        code = ua.StatusCodes.BadConfigurationError if has_other_units else CODES[row.quality]
        value = data_value(self._variable, row.values, code, row.time)
        value.ServerTimestamp = row.time
        return value
