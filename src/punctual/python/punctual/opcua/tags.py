"""Each flow's last value, and the status code that it has at any moment."""
import struct
import time
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime

from asyncua import ua

from ..records import Flow, FlowStatus, Variable

TYPES = {
    "float": ua.VariantType.Float, "double": ua.VariantType.Double, "bool": ua.VariantType.Boolean,
    "int8": ua.VariantType.SByte, "uint8": ua.VariantType.Byte, "int16": ua.VariantType.Int16,
    "uint16": ua.VariantType.UInt16, "int32": ua.VariantType.Int32, "uint32": ua.VariantType.UInt32,
}
LAYOUTS = {name: struct.Struct(f"<{letter}") for name, letter in zip(TYPES, "fd?bBhHiI")}
CODES: dict[str, int] = {
    "good": ua.StatusCodes.Good,
    "degraded": ua.StatusCodes.Uncertain,
    "stale": ua.StatusCodes.UncertainLastUsableValue,
    "fail_safe": ua.StatusCodes.UncertainSubstituteValue,
    "fault": ua.StatusCodes.BadDeviceFailure,
    "lost": ua.StatusCodes.BadNoCommunication,
    "none": ua.StatusCodes.BadWaitingForInitialData,
    "removed": ua.StatusCodes.BadNodeIdUnknown,
}
BAD = 0x80000000
# The bits of a status code by which a notification says that earlier ones were left out (OPC 10000-4, StatusCode).
OVERFLOW = 0x480
NEVER = float("inf")


def _variant(variable: Variable, value: float) -> ua.Variant:
    """A value from before a change of the type keeps a type that holds it."""
    if isinstance(value, bool):
        return ua.Variant(value, ua.VariantType.Boolean)
    layout = LAYOUTS[variable.type]
    with suppress(struct.error, OverflowError):
        [held] = layout.unpack(layout.pack(value))
        # The library gives a float as the shortest decimal that stands for it.
        is_decimal = variable.type == "float" and any(float(f"{held:.{digits}g}") == value for digits in range(6, 10))
        if variable.type != "bool" and (held == value or is_decimal):
            return ua.Variant(value, TYPES[variable.type])
    return ua.Variant(float(value), ua.VariantType.Double)


def data_value(variable: Variable, values: dict[str, float], code: int, sampled: datetime | None) -> ua.DataValue:
    """A value with a bad status is null, and so is one that its message lacks, which is then bad."""
    value = values.get(variable.name)
    if value is None and not code & BAD:
        code = ua.StatusCodes.BadNoData
    variant = ua.Variant() if value is None or code & BAD else _variant(variable, value)
    return ua.DataValue(variant, ua.StatusCode(code), sampled, datetime.now(UTC))


@dataclass(slots=True)
class Sample:
    """A reading, a confirmed command or a fail-safe action. Its instants are on the monotonic clock."""
    values: dict[str, float]
    time: datetime | None
    quality: str  # While it is fresh.
    stale_at: float = NEVER
    lost_at: float = NEVER
    watchdog_at: float = NEVER  # From then on a command is not its valve's position, though writes go on.


NOTHING = Sample({}, None, "none")


class Tag:
    """One flow. The status code is worked out when it is asked for, so a busy server never calls an old value good."""

    def __init__(self, flow: Flow) -> None:
        self.flow = flow
        self.sample = NOTHING
        self.status: FlowStatus | None = None

    def code(self) -> int:
        sample, now = self.sample, time.monotonic()
        if now >= min(sample.lost_at, sample.watchdog_at):
            return CODES["lost"]
        if now >= sample.stale_at and sample.quality != "fault":
            return CODES["stale"]
        if sample.quality == "good" and (self.status is None or self.status.state != "admitted"):
            return CODES["degraded"]
        return CODES[sample.quality]

    def ends_of(self, sent: float) -> tuple[float, float]:
        """When the last message, if it was sent then, turns stale, and when it is lost."""
        return sent + self.flow.period + self.flow.deadline, sent + 3 * self.flow.period + self.flow.deadline

    def read(self, variable: Variable) -> ua.DataValue:
        return data_value(variable, self.sample.values, self.code(), self.sample.time)
