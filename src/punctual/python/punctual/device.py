"""A sensor or valve in Python, so that a loop can be tried against a model of its process."""
import os
import time
import weakref

from . import _native
from .records import Flow, Output


class Device:
    """Takes the place of a device that the plant runs `--without`, from its `.device` file in the state folder.

    It joins the mesh and relays for others until it is closed, whatever the program does. It reads its flows only at
    the start. A sensor's start takes its `min_period_ms`, up to 2 s, since that holds across restarts.
    """

    def __init__(self, file: str | os.PathLike[str]) -> None:
        self._device = _native.Device(os.fspath(file))
        # Its thread must end before Python does.
        self._end = weakref.finalize(self, self._device.close)
        self.flows: list[Flow] = self._device.flows()
        time.sleep(self._device.first_wait())

    def __enter__(self) -> "Device":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._end()

    def send(self, flow: str, /, *values: float, status: int = 0) -> None:
        """Offers a reading that is sampled now. Call it once in each of the flow's periods.

        A `status` other than 0 makes it a fault. Raises ValueError for values that don't fit the flow's types.
        """
        if not 0 <= status <= 255:
            raise ValueError(f"a status is from 0 to 255, not {status}")
        self._device.send(flow, [float(value) for value in values], status)

    def output(self, flow: str, /) -> Output:
        """Where a valve stands now: at its last command, or at its fail-safe value once commands have stopped."""
        return self._device.output(flow)
