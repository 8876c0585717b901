"""What a plant tells of itself. A value is a float, an int or a bool, as its row in flows.csv says."""
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from typing import Literal

FlowState = Literal["pending", "admitted", "degraded", "refused", "closed"]
Quality = Literal["good", "degraded", "stale", "fault", "fail_safe"]
Outcome = Literal["confirmed", "not_sent", "unknown", "fail_safe"]

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def utc(microseconds: int) -> datetime:
    return EPOCH + timedelta(microseconds=microseconds)


def microseconds(time: datetime | None) -> int | None:
    if time is None:
        return None
    if time.utcoffset() is None:
        raise ValueError(f"{time} has no time zone: give it one, as in datetime.now(UTC)")
    return (time - EPOCH) // timedelta(microseconds=1)


@dataclass(frozen=True, slots=True)
class Variable:
    """One of the values in a flow's messages."""
    name: str
    type: str
    units: str


@dataclass(frozen=True, slots=True)
class Flow:
    """A row of flows.csv. `min` and `max` are those of the first value."""
    name: str
    device: str
    loop: str
    is_valve: bool
    period: float
    min_period: float
    deadline: float
    q: float
    priority: int
    variables: tuple[Variable, ...]
    min: float | None
    max: float | None
    description: str
    watchdog: float | None
    fail_safe: dict[str, float] = field(hash=False)


@dataclass(frozen=True, slots=True)
class FlowStatus:
    """A flow as this connection judges it. `cause` and `reason` say why it is degraded or refused."""
    flow: str
    state: FlowState
    cause: str
    reason: str
    deadline: float
    q: float
    bound: float | None
    hops: int
    budget_left: int
    in_charge: bool
    can_command: bool
    failed_safe: bool = False
    """The valve has reported a `FailSafe`, and has obeyed no command since."""
    watchdog_ran_out: bool = False
    """The valve is no longer at its last confirmed command. Unless it has `failed_safe`, its position is unknown."""


@dataclass(frozen=True, slots=True)
class GatewayStatus:
    gateway: str
    state: str
    reason: str


@dataclass(frozen=True, slots=True)
class ConfirmedCommand:
    """A command, of any controller, that its valve obeyed `age` seconds before this was handed to the program."""
    value: float
    values: dict[str, float] = field(hash=False)
    age: float


@dataclass(frozen=True, slots=True)
class ChargeChange:
    """This connection has taken a valve over, or has lost it to another controller."""
    flow: str
    in_charge: bool
    last_confirmed: ConfirmedCommand | None = None
    """Go on from this, so as not to step the valve. None if its watchdog has run out since, or if it is not known."""


@dataclass(frozen=True, slots=True)
class FailSafe:
    """A valve's watchdog fired between `time` and `uncertainty` later. `values` is empty if it has none for that."""
    flow: str
    time: datetime
    uncertainty: float
    value: float
    values: dict[str, float] = field(hash=False)


@dataclass(frozen=True, slots=True)
class Output:
    """What a `Device`'s valve has last taken. `value` is None before its first command or fail-safe value."""
    value: float | None
    values: dict[str, float] = field(hash=False)
    failed_safe: bool
    """Its watchdog has fired since its last command. Without a `fail_safe_value`, it stays where it was."""


@dataclass(frozen=True, slots=True)
class PlantChange:
    """The plant's lists of devices and flows have changed, or those of a complex's area have come."""
    version: int
    area: str = ""


@dataclass(frozen=True, slots=True)
class StoredValue:
    """A reading, or a valve's receipt, sampled between `time` and `uncertainty` later. It is sound unless `fault`."""
    flow: str
    serial: int
    time: datetime
    uncertainty: float
    payload: bytes
    value: float
    values: dict[str, float] = field(hash=False)
    fault: str
    units: dict[str, str] = field(hash=False, kw_only=True, default_factory=dict)
    """Of each of `values`, as its sender had them. They may differ from the flow's present ones."""
    quality: Quality = field(kw_only=True, default="good")
    """A reading is "degraded" if its flow was not admitted. A valve's "fail_safe" row has the serial 0."""


@dataclass(frozen=True, slots=True)
class StoredCommand(StoredValue):
    outcome: Outcome
    issuer: str


@dataclass(frozen=True, slots=True)
class StoredStatus:
    flow: str
    time: datetime
    state: FlowState
    reason: str
