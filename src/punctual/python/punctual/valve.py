"""Commanding a valve."""
import time
from contextlib import suppress

from . import _native

POLL_S = 0.02


class CommandError(Exception):
    """The valve did not confirm a command."""


class NotSent(CommandError):
    """The command never left, so the valve has not carried it out."""


class Unconfirmed(CommandError):
    """No receipt came. The valve may have carried the command out, but not after its deadline."""


class Command:
    """A command on its way. It ends within its flow's deadline and one second."""

    def __init__(self, flow: str, sent: _native.Sent) -> None:
        self.flow = flow
        self._sent = sent

    def done(self) -> bool:
        """Whether it has ended, so that `wait` returns or raises at once."""
        return self._sent.done()

    def wait(self) -> float:
        """Returns the seconds that its receipt took. Raises NotSent or Unconfirmed."""
        outcome, why, took = self._sent.wait()
        if outcome != "confirmed":
            raise (NotSent if outcome == "not_sent" else Unconfirmed)(f"{self.flow}: {why}")
        return took


class Valve:
    """An open valve, from `Plant.valve`. This connection takes charge of it as soon as no other controller has.

    While a valve is open, call the plant or wait for it at least once in the valve's period and deadline. Otherwise
    the program counts as hung: the connection falls silent until the next call, so that a standby can take over.
    """

    def __init__(self, session: _native.Session, name: str) -> None:
        self._session = session
        self._number, flow = session.flow(name)
        self.name = flow.name
        self._bare_name = name
        session.open_valve(self._number)
        self._open = True

    def __enter__(self) -> "Valve":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Gives the valve up. Unless another controller takes it, its watchdog then acts."""
        if self._open:
            self._open = False
            with suppress(ConnectionError):  # Closing the plant has closed it.
                self._session.close_valve(self._number)

    def wait_until_ready(self, timeout: float = 10, *, promised: bool = False, take_over: bool = False) -> None:
        """Waits until commands can be sent, or raises TimeoutError with the reason.

        With `promised`, the flow must be admitted too. `take_over` takes the valve from the controller that has it.
        With both, the valve's last confirmed command is repeated meanwhile, so that its watchdog does not fire.
        """
        give_up = time.monotonic() + timeout
        repeats = promised and take_over
        while True:
            number = self._require_open()
            status = self._session.status(self._bare_name)
            if status.can_command and (status.state == "admitted" or not promised):
                return
            if time.monotonic() >= give_up:
                raise TimeoutError(f"{self.name} is {status.state}" + (status.reason and f": {status.reason}"))
            # After a pause, the valve seems to be in this connection's charge until the gateways have been heard.
            take_over = take_over and not status.can_command
            if take_over:
                self._session.take_over(number)
            if repeats:
                self._session.repeat_position(number)
            time.sleep(POLL_S / 4 if repeats else POLL_S)

    def send(self, /, *values: float, **named: float) -> Command:
        """Sends each of the valve's values, in order or by name, and does not wait. The deadline counts from now.

        Raises ValueError, and sends nothing, for a value that the valve's row in flows.csv does not allow.
        """
        words = [repr(float(value)) for value in values] + [f"{name}={float(value)!r}" for name, value in named.items()]
        return Command(self.name, self._session.send(self._require_open(), words))

    def _require_open(self) -> int:
        if not self._open:
            raise ValueError(f"{self.name} has been closed")
        return self._number
