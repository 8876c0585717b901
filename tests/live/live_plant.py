"""A small plant with strong links and loose deadlines, and ways to run it and to look at its processes."""
import csv
import json
import os
import signal
import socket
import ssl
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, TypeVar
from unittest import mock

from program import SOURCE, ProgramTest

GATEWAYS = "GW-1", "GW-2", "GW-3"
DEVICES = """device,role,x_m,y_m
GW-1,gateway,0,0
GW-2,gateway,10,0
GW-3,gateway,0,10
PT-1,sensor,5,5
PT-2,sensor,8,5
PT-3,sensor,5,8
PV-1,actuator,3,3
"""
FLOWS = """flow,device,direction,period_ms,deadline_ms,q
PT-1.PV,PT-1,up,200,500,0.9
PT-2.PV,PT-2,up,200,500,0.9
PT-3.PV,PT-3,up,200,500,0.9
PV-1.OUT,PV-1,down,250,500,0.9
"""

Found = TypeVar("Found")


def eventually(probe: Callable[[], Found | None], patience_s: float = 60) -> Found:
    limit = time.monotonic() + patience_s
    while not (found := probe()):
        if time.monotonic() > limit:
            raise AssertionError("waited in vain")
        time.sleep(0.05)
    return found


def state_of(process: int) -> str:
    """The kernel's letter, such as T for stopped. Empty for a process that has ended."""
    try:
        return Path(f"/proc/{process}/stat").read_text().rpartition(") ")[2][0].strip("ZX")
    except OSError:
        return ""


def children_of(run: subprocess.Popen[str]) -> dict[str, int]:
    """By the last word of their command line, which for a node is its name."""
    children = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            if int(stat.read_text().rpartition(") ")[2].split()[1]) == run.pid:
                words = (stat.parent / "cmdline").read_text().rstrip("\0").split("\0")
                children[words[1] if "--folder" in words else Path(words[-1]).name] = int(stat.parent.name)
        except OSError:
            continue
    return children


def rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))


def call_gateway(access: Path, gateway: str) -> ssl.SSLSocket:
    """A bare link, with the credential in a client's folder."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(access / "credential.pem")
    context.load_cert_chain(access / "credential.pem")
    host, _, port = tomllib.loads((access / "addresses.toml").read_text())["gateways"][gateway].rpartition(":")
    return context.wrap_socket(socket.create_connection((host, int(port))))


class LiveTest(ProgramTest):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(mock.patch.dict(os.environ, XDG_STATE_HOME=str(self.scratch / "home")))
        self.plant = self.scratch / "plant"
        self.plant.mkdir()
        (self.plant / "plant.toml").write_text('name = "small"\n')
        (self.plant / "devices.csv").write_text(DEVICES)
        (self.plant / "flows.csv").write_text(FLOWS)
        self.scenario = self.scratch / "scenario.toml"
        self.record = self.scratch / "record"

    def start(self, *arguments: str | Path, program: Path | None = None) -> subprocess.Popen[str]:
        process = subprocess.Popen([program or os.environ["PUNCTUAL"], *arguments], stdout=subprocess.PIPE, text=True)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def finish(self, process: subprocess.Popen[str], interrupt: bool = False) -> str:
        if interrupt:
            process.send_signal(signal.SIGINT)
        output = process.communicate(timeout=120)[0]
        self.assertEqual(process.returncode, 0, output)
        return output

    def attempt(self, *arguments: str | Path) -> list[dict[str, Any]]:
        """The JSON lines that a command prints, if any."""
        done = subprocess.run([os.environ["PUNCTUAL"], *arguments, "--json"], capture_output=True, text=True)
        return [json.loads(line) for line in done.stdout.splitlines()]

    def readings(self, *arguments: str | Path) -> list[dict[str, Any]]:
        return [line for line in self.attempt("watch", "--for", "1", *arguments) if line["event"] == "reading"]

    def is_turned_away(self, why: str, *arguments: str | Path) -> bool:
        """Whether `watch` gets no reading, and fails with these words. For a complex its status is 1."""
        done = subprocess.run([os.environ["PUNCTUAL"], "watch", "--for", "1", *arguments, "--json"],
                              capture_output=True, text=True)
        return done.returncode in (1, 3) and why in done.stderr and '"reading"' not in done.stdout

    def is_silent(self, flow: str) -> bool:
        """Whether `watch` runs, and gets no reading of the flow."""
        return '"reading"' not in self.punctual("watch", "--for", "1", flow, "--json")

    def start_controller(self) -> subprocess.Popen[str]:
        """Returns once it has admitted every flow."""
        controller = self.start("controller", "--json")
        assert controller.stdout
        waiting = {row.split(",")[0] for row in FLOWS.splitlines()[1:]}
        while waiting:
            event = json.loads(controller.stdout.readline())
            if event.get("state") == "admitted":
                waiting.discard(event["flow"])
        return controller

    def changes_of_state(self, controller: subprocess.Popen[str]) -> set[tuple[str, str]]:
        """Stops it. It closes its valve as it goes, which is left out."""
        stopped = datetime.now(UTC)
        controller.send_signal(signal.SIGINT)
        assert controller.stdout
        events = [json.loads(line) for line in controller.stdout]
        self.assertEqual(controller.wait(), 0)
        changes = {(event["flow"], event["state"], datetime.fromisoformat(event["time"]) >= stopped)
                   for event in events if event["event"] == "status"}
        return {(flow, state) for flow, state, _ in changes - {("PV-1.OUT", "closed", True)}}

    def free_port(self) -> int:
        """Stays reserved for the test; a listener with SO_REUSEADDR can still bind it."""
        holder = self.enterContext(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return int(holder.getsockname()[1])

    def write_addresses(self) -> str:
        lines = [f'air = "127.0.0.1:{self.free_port()}"', "[gateways]"]
        lines += [f'{name} = "127.0.0.1:{self.free_port()}"' for name in GATEWAYS]
        (self.scratch / "addresses.toml").write_text("\n".join(lines))
        return "addresses.toml"

    def provision(self, *options: str) -> Path:
        self.punctual("provision", self.plant, "--addresses", self.write_addresses(), "--state", "state", *options)
        return self.scratch / "state"

    def audit(self) -> dict[str, Any]:
        figures: dict[str, Any] = json.loads(
            self.call(sys.executable, SOURCE / "tools/audit.py", self.plant, self.scenario, self.record, "--json"))
        return figures


class ServingTest(LiveTest):
    """The commands find the plant by its state folder."""

    def setUp(self) -> None:
        super().setUp()
        self.state = self.scratch / "state"
        os.environ["PUNCTUAL_STATE"] = str(self.state)

    def run_plant(self, *options: str) -> subprocess.Popen[str]:
        run = self.start("run", self.plant, "--state", self.state, *options)
        eventually(self.readings)
        return run
