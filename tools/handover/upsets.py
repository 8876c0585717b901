"""The ways in which two valves pass from one controller to another, played one after the other."""
import random
import signal
import subprocess
import time
from dataclasses import dataclass

from handover.bench import PERIOD_S, VALVES, Bench

UNPLANNED, PLANNED = ("kill", "freeze"), ("stop", "take_over", "send")
COMMANDS_TO_SETTLE = 3
# A new controller listens for some seconds before it would take a valve.
WARMING_S = 2.5


@dataclass(frozen=True)
class Upset:
    kind: str
    start: float
    end: float
    refusals: tuple[str, ...]
    """What `send` said of each command that was not confirmed."""


class Player:
    def __init__(self, bench: Bench, seed: int) -> None:
        self.bench, self.draw = bench, random.Random(seed)
        self.started = 0
        self.holder = self.new_controller("primary")
        self.await_commands(0)
        self.standby = self.new_standby()

    def new_controller(self, role: str) -> str:
        self.started += 1
        name = f"controller-{self.started}"
        self.bench.start_controller(name, role, self.bench.operator)
        self.bench.wait_for(f"{name} to connect", lambda: "ready" in self.bench.log(name).read_text())
        return name

    def new_standby(self) -> str:
        name = self.new_controller("standby")
        time.sleep(WARMING_S)
        return name

    def await_commands(self, charge_from_s: float) -> None:
        """Until both valves obey a controller that took charge after that time."""
        def obeys(valve: str) -> bool:
            last = self.bench.moves(valve)[-COMMANDS_TO_SETTLE:]
            return len(last) == COMMANDS_TO_SETTLE and all(move.tenure > 1000 * charge_from_s for move in last)

        self.bench.wait_for("a new controller's commands", lambda: all(map(obeys, VALVES)))

    def play(self, kind: str) -> Upset:
        time.sleep(self.draw.uniform(0, PERIOD_S))
        start = self.bench.now()
        refusals: tuple[str, ...] = ()
        if kind == "send":
            refusals = tuple(filter(None, map(self.send_once, VALVES)))
        elif kind == "take_over":
            self.bench.running[self.standby].send_signal(signal.SIGUSR1)
        else:
            self.bench.running[self.holder].send_signal(
                {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP, "stop": signal.SIGTERM}[kind])
        self.await_commands(start)
        self.holder, self.standby = self.standby, self.holder
        if kind == "freeze":
            self.bench.running[self.standby].send_signal(signal.SIGCONT)
        if kind in ("kill", "stop"):
            self.bench.running.pop(self.standby).wait()
            self.standby = self.new_standby()
        else:
            time.sleep(WARMING_S)
            self.reunite()
        return Upset(kind, start, self.bench.now(), refusals)

    def send_once(self, valve: str) -> str:
        """An operator sends the valve the position that it has, and leaves it to the controllers again.

        Returns what `send` said, unless the command was confirmed.
        """
        position = max(move.position for move in self.bench.moves(valve)[-2:])
        done = subprocess.run([self.bench.punctual, "send", f"{valve}.OUT", str(position), "0", "--take-over",
                               "--access", self.bench.operator], capture_output=True, text=True)
        return f"at {self.bench.now():.3f} s, {done.stdout}{done.stderr}" if done.returncode else ""

    def holds(self, controller: str, valve: str) -> bool:
        changes = [line for line in self.bench.log(controller).read_text().splitlines() if f"'{valve}.OUT'" in line]
        return bool(changes) and "in_charge=True" in changes[-1]

    def reunite(self) -> None:
        """After `send`, each valve may have gone to either controller. The next upset needs one that has both."""
        if self.holds(self.standby, VALVES[0]):
            self.holder, self.standby = self.standby, self.holder
        if not self.holds(self.holder, VALVES[1]):
            self.bench.running[self.holder].send_signal(signal.SIGUSR1)
            self.bench.wait_for("one controller to have both valves", lambda: self.holds(self.holder, VALVES[1]))
            time.sleep(WARMING_S)

    def finish(self) -> None:
        """Stops the controllers, so that both valves fail safe."""
        for name in self.standby, self.holder:
            self.bench.running[name].terminate()
            self.bench.running.pop(name).wait()
        self.bench.wait_for("the watchdogs", lambda: all(self.bench.moves(valve)[-1].is_fail_safe for valve in VALVES))
