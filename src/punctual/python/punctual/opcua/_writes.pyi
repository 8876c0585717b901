from typing import Literal

def now() -> float:
    """The seconds on the clock by which writes are dated."""

def holders(folder: str, served: str, /) -> list[str]:
    """Raises ValueError unless the credentials in `folder` are for the same plant as those in `served`."""

class End:
    """How the write of that number has ended. Only with `sent` has its command gone."""
    @property
    def kind(self) -> Literal["sent", "late", "taken", "unreachable", "denied", "invalid"]: ...
    @property
    def write(self) -> int: ...
    @property
    def why(self) -> str: ...

class Position:
    """A valve's last confirmed command."""
    @property
    def area(self) -> str: ...
    @property
    def valve(self) -> str: ...
    @property
    def numbers(self) -> list[float]: ...
    @property
    def issued(self) -> float: ...
    @property
    def issued_us(self) -> int:
        """The same, since 1970."""
    @property
    def written(self) -> float:
        """When the last write came that kept the valve there."""
    @property
    def is_kept_up(self) -> bool: ...

class CallerWrites:
    def __init__(self, folder: str, /) -> None: ...
    def write(self, number: int, area: str, valve: str, words: list[str], earliest: float, latest: float,
              connection: int, /) -> None: ...
    def has_listened(self) -> bool: ...
    def fileno(self) -> int: ...
    def take_news(self) -> list[End | Position]: ...
    def close(self) -> list[End | Position]:
        """Waits until the gateways have its commands' rows, and gives the last news."""
