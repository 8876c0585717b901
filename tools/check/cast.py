"""Who takes part on this machine, with the folder and the command of each."""
import json
import shutil
import subprocess
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from check.changes import Lists
from check.network import Relays, read_addresses, reserve_port, write_addresses
from check.plan import (BACKUP, BROKER, HALF_BLIND, LIMITED, MODBUS, MQTT, PROBER, REVOKED, SEATS, SWEEPER, Fault,
                        Plan, named, rows_of)

SCANNER, WRITER, SUBSCRIBER, SLEEPER = "scanner", "writer", "subscriber", "sleeper"
Command = list[str | Path]


@dataclass
class Share:
    """What one machine runs. The field is the air, the devices and every client, which need one clock."""
    gateways: list[str]
    field: bool


def boot_time() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def provision(punctual: Path, plant: Path, addresses: Path, state: Path, settings: list[str]) -> None:
    subprocess.run([punctual, "provision", plant, "--addresses", addresses, "--state", state, *settings],
                   check=True, stdout=subprocess.DEVNULL)


def provision_on_loopback(punctual: Path, plant: Path, state: Path, settings: list[str], cleanup: ExitStack) -> None:
    addresses = state.with_suffix(".toml")
    write_addresses(addresses, f"127.0.0.1:{reserve_port(cleanup)}",
                    {name: f"127.0.0.1:{reserve_port(cleanup)}" for name in named(plant, "gateway")})
    provision(punctual, plant, addresses, state, settings)


class Cast:
    def __init__(self, programs: Path, plant: Path, state: Path, record: Path, plan: Plan, share: Share,
                 zero_unix_s: float, air_options: list[str], cleanup: ExitStack) -> None:
        self.programs, self.plant, self.state, self.record, self.plan = programs, plant, state, record, plan
        self.share, self.air_options = share, air_options
        self.zero_unix_s, self.zero = zero_unix_s, boot_time() + zero_unix_s - time.time()
        self.punctual, self.operator = programs / "punctual", state / "clients" / "operator"
        self.all_gateways = named(plant, "gateway")
        self.flows = rows_of(plant / "flows.csv")
        self.first_devices = named(plant, "sensor", "actuator", "repeater")
        self.applies = {f"apply-{index}": fault for index, fault in enumerate(plan.of_type("apply"))}
        self.edited = {fault.devices[0] for fault in self.applies.values()}
        self.devices = {*self.first_devices, *self.edited}
        self.relays = Relays(plan.of_type("partition"), cleanup)
        self.backups = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="punctual-backup-")))
        self.ports = {name: str(reserve_port(cleanup)) for name in (MODBUS, BROKER)}
        for folder in ("devices", "controllers", "history", "bridges", "changes", "machines", "logs"):
            (record / folder).mkdir()
        for name in share.gateways:
            self.relays.put_before(name, shutil.copytree(state / "gateways" / name, self.folder(name)))
        if share.field:
            self.prepare_field()

    def prepare_field(self) -> None:
        for name in SEATS:
            self.relays.put_before(name, shutil.copytree(self.operator, self.folder(name)))
        air, gateways = read_addresses(shutil.copytree(self.operator, self.folder(HALF_BLIND)))
        del gateways[self.all_gateways[-1]]
        write_addresses(self.folder(HALF_BLIND) / "addresses.toml", air, gateways)
        shutil.copytree(self.plant, self.folder("plant"))
        self.place_twins()

    def place_twins(self) -> None:
        """An air that plays events does not follow its file, so it knows the new devices from the start."""
        lists, scratch = Lists(self.plant), self.folder("scratch")
        for fault in self.applies.values():
            if fault.change == "twin":
                lists.edit(fault)
        lists.write(shutil.copytree(self.plant, self.folder("air")))
        provision(self.punctual, self.folder("air"), self.state / "addresses.toml", scratch, [])
        shutil.copy(scratch / "air" / "sites", self.state / "air")

    def folder(self, name: str) -> Path:
        """A copy, as on a machine of its own, which `apply` does not write to."""
        return self.state / "machines" / name

    def at_the_start(self) -> list[str]:
        names = [SLEEPER, *self.relays.commands]
        if not self.share.field:
            return names + self.share.gateways
        names += ["air", *[BROKER] * self.plan.bridged, *self.share.gateways, *SEATS, PROBER, HALF_BLIND]
        names += [REVOKED] * bool(self.plan.of_type("revoke")) + [LIMITED] * bool(self.plan.limited_flows)
        names += self.first_devices
        return names + [MODBUS, MQTT, SCANNER, SUBSCRIBER] * self.plan.bridged + [WRITER] * bool(self.plan.written_flow)

    def log(self, name: str) -> Path:
        return self.record / "logs" / f"{name}.txt"

    def output(self, name: str) -> Path:
        if name in self.applies:
            return self.record / "changes" / f"{name}.json"
        return self.record / ("bridges" if name == SUBSCRIBER else "logs") / f"{name}.txt"

    def command(self, name: str, life: int) -> Command:
        if name in self.relays.commands:
            return self.relays.commands[name]
        if name == "air":
            return [self.punctual, "air", self.folder(name), self.air_scenario(), "--folder", self.state / "air",
                    *self.air_options]
        if name in self.all_gateways:
            # So that a write past the limit on a file's size fails, as on a bad disk, and does not end the process.
            return ["env", "--ignore-signal=XFSZ", self.punctual, "gateway", self.folder(name)]
        if name in self.devices:
            return [*self.client("device", self.state / "devices", f"devices/{name}"), "--device", name,
                    *self.alarms("device", name), *["--follow"] * (name in self.edited),
                    "--air-socket", self.state / "air" / "air.sock"]
        if name in SEATS:
            return self.controller(name, life)
        if name in self.applies:
            return [self.punctual, "apply", self.folder("plant"), "--state", self.state, "--watch=6", "--json"]
        if name == BACKUP:
            return [self.punctual, "backup", self.backups / name, "--state", self.state]
        if name == SLEEPER:
            machine = "field" if self.share.field else self.share.gateways[0]
            return self.client(name, self.state, f"machines/{machine}")
        if name in (PROBER, HALF_BLIND, SWEEPER, REVOKED, LIMITED):
            return self.historian(name)
        return self.around_bridges(name)

    def controller(self, seat: str, life: int) -> Command:
        return [*self.client("controller", self.folder(seat), f"controllers/{seat}.{life}"),
                *self.alarms("direction", "down"), f"--seat={SEATS.index(seat)}", "--written-flow",
                self.plan.written_flow, f"--closed-flow={self.plan.closed_flow}",
                "--closed-s", *map(str, self.plan.closed_s),
                *(f"--take-over-s={fault.at_s}" for fault in self.plan.of_type("take_over") if seat in fault.devices)]

    def historian(self, name: str) -> Command:
        access = self.folder(name) if name == HALF_BLIND else self.operator
        if name == REVOKED:
            access = self.issue(name)
        elif name == LIMITED:
            end = datetime.fromtimestamp(self.plan.credential_end(self.zero_unix_s), UTC)
            access = self.issue(name, "--only", *self.plan.limited_flows, "--until", end.isoformat())
        return self.client("sweeper" if name == SWEEPER else "prober", access, f"history/{name}")

    def issue(self, name: str, *limits: str) -> Path:
        command: Command = [self.punctual, "credential", name, *limits, "--state", self.state]
        return Path(subprocess.check_output(command, text=True).strip())

    def around_bridges(self, name: str) -> Command:
        modbus, broker = self.ports[MODBUS], self.ports[BROKER]
        if name == MODBUS:
            return [self.punctual, "modbus", "--access", self.operator, "--listen", modbus,
                    *["--allow-writes", "--high-word-first"] * bool(self.plan.written_flow)]
        if name == MQTT:
            return [self.punctual, "mqtt", "--access", self.operator, "--broker", broker]
        if name == BROKER:
            # As root, it would otherwise change its user, and so outlive this script.
            self.folder(name).write_text(f"listener {broker} 127.0.0.1\nuser root\nallow_anonymous true\n")
            return ["/usr/sbin/mosquitto", "-c", self.folder(name)]
        if name == SUBSCRIBER:
            return ["mosquitto_sub", "-h", "127.0.0.1", "-p", broker, "-t", "punctual/#", "-F", "%U\t%t\t%p"]
        valve = [f"--device={row['device']}" for row in self.flows if row["flow"] == self.plan.written_flow]
        return [*self.client(name, self.state / "devices", f"bridges/{name}"), "--modbus-port", modbus, *valve,
                f"--flow-count={len(self.flows) + len(self.applies)}"]

    def alarms(self, column: str, value: str) -> list[str]:
        return [f"--alarm-flow={row['flow']}" for row in self.flows
                if row[column] == value and row["flow"] in self.plan.alarm_flows]

    def client(self, role: str, access: Path, diary: str) -> Command:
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
