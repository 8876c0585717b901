"""The processes of a plant that run on this machine, each started by itself as docs/operations.md says."""
import os
import resource
import signal
import subprocess
import time
from collections import Counter
from contextlib import suppress

from check.cast import Cast, boot_time
from check.plan import BACKUP


class Stage:
    def __init__(self, cast: Cast) -> None:
        self.cast = cast
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.lives: Counter[str] = Counter()

    def now(self) -> float:
        return boot_time() - self.cast.zero

    def wait_until(self, seconds: float) -> None:
        time.sleep(max(0, seconds - self.now()))

    def start(self, name: str) -> None:
        self.lives[name] += 1
        command = self.cast.command(name, self.lives[name])
        with open(self.cast.log(name), "a") as log, open(self.cast.output(name), "a") as output:
            # The kernel ends each with this script. A session of its own gives a server its own share of the cores.
            self.running[name] = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *command], stdout=output,
                                                  stderr=log, start_new_session=name not in self.cast.devices)

    def send(self, names: list[str], number: signal.Signals) -> None:
        for name in names:
            if name in self.cast.relays.links:
                os.killpg(self.running[name].pid, number)  # It has a child for each connection.
            else:
                self.running[name].send_signal(number)

    def limit_files(self, name: str, size: int) -> None:
        resource.prlimit(self.running[name].pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def stop(self, name: str) -> None:
        """Asks it to end, and gives it half a second."""
        self.send([name], signal.SIGTERM)
        with suppress(subprocess.TimeoutExpired):
            self.running[name].wait(0.5)

    def kill(self, names: list[str]) -> None:
        names = [name for name in names if name in self.running]
        self.send(names, signal.SIGKILL)
        for name in names:
            self.running.pop(name).wait()

    def failed(self) -> list[str]:
        """Those that ended by themselves, and not well. What `apply` and `backup` leave is judged instead."""
        return [f"{name} ended with {process.returncode}" for name, process in self.running.items()
                if name not in (*self.cast.applies, BACKUP) and process.poll()]

    def close(self) -> None:
        self.kill(list(self.running))
