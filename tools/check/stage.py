"""A plant's processes, each started by itself as docs/operations.md says."""
import json
import resource
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from check.plan import HALF_BLIND, REVOKED, SEATS, SWEEPER, Fault, Plan, named, rows_of


def boot_time() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def write_addresses(file: Path, air: str, gateways: dict[str, str]) -> None:
    file.write_text(f'air = "{air}"\n[gateways]\n' + "".join(f'"{name}" = "{at}"\n' for name, at in gateways.items()))


def provision_on_loopback(programs: Path, plant: Path, state: Path, cleanup: ExitStack) -> None:
    def reserve() -> str:
        """A bound socket that does not listen keeps the port from others, while its gateway is dead too."""
        holder = cleanup.enter_context(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{holder.getsockname()[1]}"

    addresses = state.with_suffix(".toml")
    write_addresses(addresses, reserve(), {name: reserve() for name in named(plant, "gateway")})
    subprocess.run([programs / "punctual", "provision", plant, "--addresses", addresses, "--state", state],
                   check=True, stdout=subprocess.DEVNULL)


class Stage:
    def __init__(self, programs: Path, plant: Path, state: Path, record: Path, plan: Plan, zero: float) -> None:
        self.programs, self.plant, self.state, self.record, self.plan = programs, plant, state, record, plan
        self.zero = zero
        self.gateways = named(plant, "gateway")
        self.devices = named(plant, "sensor", "actuator", "repeater")
        self.alarmed = [row for row in rows_of(plant / "flows.csv") if row["flow"] in plan.alarm_flows]
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.lives: Counter[str] = Counter()
        self.air_options: list[str] = []
        for folder in ("devices", "controllers", "history", "logs"):
            (record / folder).mkdir()

    def now(self) -> float:
        return boot_time() - self.zero

    def wait_until(self, seconds: float) -> None:
        time.sleep(max(0, seconds - self.now()))

    def start(self, name: str) -> None:
        self.lives[name] += 1
        with open(self.record / "logs" / f"{name}.txt", "a") as log:
            # The kernel ends each with this script. A session of its own gives a server its own share of the cores.
            self.running[name] = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *self.command(name)], stdout=log,
                                                  stderr=log, start_new_session=name not in self.devices)

    def command(self, name: str) -> list[str | Path]:
        punctual, operator = self.programs / "punctual", self.state / "clients" / "operator"
        if name == "air":
            return [punctual, "air", self.plant, self.air_scenario(), "--folder", self.state / "air", *self.air_options]
        if name in self.gateways:
            # So that a write past the limit on a file's size fails, as on a bad disk, and does not end the process.
            return ["env", "--ignore-signal=XFSZ", punctual, "gateway", self.state / "gateways" / name]
        if name in self.devices:
            alarm = [f"--alarm-flow={row['flow']}" for row in self.alarmed if row["device"] == name]
            return [*self.client("device", self.state / "devices", f"devices/{name}"), "--device", name, *alarm,
                    "--air-socket", self.state / "air" / "air.sock"]
        if name in SEATS:
            alarm = [f"--alarm-flow={row['flow']}" for row in self.alarmed if row["direction"] == "down"]
            return [*self.client("controller", operator, f"controllers/{name}.{self.lives[name]}"), *alarm,
                    f"--seat={SEATS.index(name)}", f"--closed-flow={self.plan.closed_flow}",
                    "--closed-s", *map(str, self.plan.closed_s)]
        if name == REVOKED:
            issued = subprocess.check_output([punctual, "credential", name, "--state", self.state], text=True)
            return self.client("prober", Path(issued.strip()), f"history/{name}")
        role = "sweeper" if name == SWEEPER else "prober"
        return self.client(role, self.without_last_gateway(operator) if name == HALF_BLIND else operator,
                           f"history/{name}")

    def client(self, role: str, access: Path, diary: str) -> list[str | Path]:
        return [self.programs / "outside_client", role, "--access", access, "--diary", self.record / f"{diary}.tsv",
                f"--zero-us={round(self.zero * 1e6)}", f"--stop-s={self.plan.stop_s}",
                f"--alarm-s={self.plan.alarm_s}", f"--alarm-period-ms={self.plan.alarm_period_ms}"]

    def air_scenario(self) -> Path:
        lines = [f"duration_s = {2 * self.plan.stop_s}", "seed = 1", "score = [0, 1]"]
        for fault in filter(Fault.on_the_air, self.plan.faults):
            keys = ("loss_db",) if fault.type == "obstruct" else ("corrupt",)
            lines += ["[[event]]", *(f"{key} = {json.dumps(getattr(fault, key))}"
                                     for key in ("type", "at_s", "for_s", "devices", *keys))]
        file = self.record / "air.toml"
        file.write_text("\n".join(lines))
        return file

    def without_last_gateway(self, access: Path) -> Path:
        """A client's folder for which one gateway is always down."""
        folder = self.state / HALF_BLIND
        shutil.copytree(access, folder, dirs_exist_ok=True)
        addresses = tomllib.loads((access / "addresses.toml").read_text())
        del addresses["gateways"][self.gateways[-1]]
        write_addresses(folder / "addresses.toml", addresses["air"], addresses["gateways"])
        return folder

    def send(self, names: list[str], number: signal.Signals) -> None:
        for name in names:
            self.running[name].send_signal(number)

    def limit_files(self, name: str, size: int) -> None:
        resource.prlimit(self.running[name].pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def kill(self, names: list[str]) -> None:
        self.send(names, signal.SIGKILL)
        for name in names:
            self.running.pop(name).wait()

    def failed(self) -> list[str]:
        """Those that ended by themselves, and not well."""
        return [f"{name} ended with {process.returncode}" for name, process in self.running.items() if process.poll()]

    def close(self) -> None:
        self.kill(list(self.running))
