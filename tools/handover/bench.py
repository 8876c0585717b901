"""A small plant whose parts run as processes of their own, and whose valves write down every move."""
import json
import os
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from check.cast import Command, boot_time, provision_on_loopback

VALVES = "PV-1", "PV-2"
PERIOD_S, DEADLINE_S = 0.25, 0.06


@dataclass(frozen=True)
class Move:
    """From a valve's own log. `time` is in seconds from the bench's start."""
    time: float
    payload: str
    is_fail_safe: bool

    @property
    def position(self) -> float:
        return float(struct.unpack_from(">f", bytes.fromhex(self.payload))[0])

    @property
    def tenure(self) -> int:
        """When its controller took charge, in milliseconds from the bench's start."""
        return int(self.payload[8:16], 16)


def write_plant(folder: Path, gateways: list[str]) -> None:
    """The valves have the row of Marrowind's, with the default watchdog."""
    folder.mkdir(parents=True)
    (folder / "plant.toml").write_text('name = "handover"\n')
    devices = [f"{name},gateway,{10 * (i % 3)},{10 * (i // 3) + 4 * (i % 2)}" for i, name in enumerate(gateways)]
    devices += [f"{name},actuator,{3 + 14 * i},3" for i, name in enumerate(VALVES)]
    (folder / "devices.csv").write_text("\n".join(["device,role,x_m,y_m", *devices]))
    flows = [f"{name}.OUT,{name},down,{1000 * PERIOD_S:g},100,{1000 * DEADLINE_S:g},0.99,0,"
             "position:float tenure:uint32,-1 0" for name in VALVES]
    heading = "flow,device,direction,period_ms,min_period_ms,deadline_ms,q,priority,values,fail_safe_value"
    (folder / "flows.csv").write_text("\n".join([heading, *flows]))


class Bench:
    def __init__(self, build: Path, folder: Path, cleanup: ExitStack, gateways: int = 3) -> None:
        self.build, self.folder, self.cleanup = build, folder, cleanup
        self.punctual, self.state = build / "bin" / "punctual", folder / "state"
        self.operator = self.state / "clients" / "operator"
        self.gateways = [f"GW-{number + 1}" for number in range(gateways)]
        self.zero, self.zero_date = boot_time(), time.time()
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        write_plant(folder / "plant", self.gateways)
        provision_on_loopback(self.punctual, folder / "plant", self.state, [], cleanup)
        cleanup.callback(self.close)

    def close(self) -> None:
        for name in list(self.running):
            self.kill(name)

    def now(self) -> float:
        return boot_time() - self.zero

    def log(self, name: str) -> Path:
        return self.folder / f"{name}.txt"

    def start(self, name: str, command: Command) -> None:
        with self.log(name).open("a") as log:
            # The kernel ends each with this script.
            self.running[name] = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *command], stdout=log, stderr=log,
                                                  env=os.environ | {"PYTHONPATH": str(self.build / "python")})

    def kill(self, name: str) -> None:
        self.running[name].kill()
        self.running.pop(name).wait()

    def start_plant(self) -> None:
        self.start("air", [self.punctual, "air", self.folder / "plant", "--folder", self.state / "air"])
        for name in self.gateways:
            self.start_gateway(name)
        for name in VALVES:
            self.start_valve(name)

    def start_gateway(self, name: str) -> None:
        self.start(name, [self.punctual, "gateway", self.state / "gateways" / name])

    def start_valve(self, name: str) -> None:
        self.start(name, [self.build / "bin" / "outside_client", "device", "--device", name,
                          "--access", self.state / "devices", "--air-socket", self.state / "air" / "air.sock",
                          "--diary", self.folder / f"{name}.tsv", f"--zero-us={round(self.zero * 1e6)}",
                          "--stop-s=0", "--alarm-s=0", "--alarm-period-ms=1"])

    def start_controller(self, name: str, role: str, access: Path) -> None:
        """`access` is a client's folder."""
        self.start(name, [sys.executable, Path(__file__).with_name("controller.py"), access, role, str(self.zero),
                          *(f"{valve}.OUT" for valve in VALVES)])

    def wait_for(self, what: str, has_come: Callable[[], object], patience_s: float = 60) -> None:
        limit = self.now() + patience_s
        while not has_come():
            if self.now() > limit:
                raise TimeoutError(f"{self.folder.name}: waited in vain for {what}, until {self.now():.1f} s")
            time.sleep(0.05)

    def moves(self, valve: str) -> list[Move]:
        log = self.folder / f"{valve}.tsv"
        lines = [line.split("\t") for line in (log.read_text() if log.exists() else "").split("\n")[:-1]]
        return [Move(int(line[1]) / 1e6, line[3], before[0] == "watchdog")
                for before, line in zip([[""], *lines], lines) if line[0] == "handed"]

    def history(self, valve: str) -> list[dict[str, Any]]:
        """Raises CalledProcessError if it may be incomplete."""
        command: Command = [self.punctual, "history", f"{valve}.OUT", "--access", self.operator, "--json"]
        return [json.loads(line) for line in subprocess.check_output(command).splitlines()]
