"""Machines that start again from a provisioned folder or a backup, while the rest of the plant runs."""
import http.client
import json
import re
import shutil
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from live_plant import GATEWAYS, LiveTest, eventually

# Only GW-1 is in reach of the devices.
DEVICES = """device,role,x_m,y_m
GW-1,gateway,0,0
GW-2,gateway,3000,0
GW-3,gateway,0,3000
PT-1,sensor,5,5
PT-2,sensor,8,5
PT-3,sensor,5,8
PV-1,actuator,3,3
"""


class Replaced(LiveTest):
    def setUp(self) -> None:
        super().setUp()
        (self.plant / "devices.csv").write_text(DEVICES)
        self.state = self.provision()
        self.access = "--access", self.state / "clients/operator"
        self.folder = self.state / "gateways/GW-1"
        self.metrics = self.free_port()
        shutil.copytree(self.folder, self.scratch / "provisioned")
        self.start("air", self.plant, "--folder", self.state / "air")
        self.peers = [self.start("gateway", self.state / "gateways" / name) for name in GATEWAYS[1:]]
        self.gateway = self.start_gateway()

    def start_gateway(self) -> subprocess.Popen[str]:
        return self.start("gateway", self.folder, "--metrics", str(self.metrics))

    def heard(self) -> bool:
        return len({line["flow"] for line in self.readings(*self.access)}) == 3

    def gauge(self, name: str) -> int | None:
        scrape = http.client.HTTPConnection("127.0.0.1", self.metrics)
        try:
            scrape.request("GET", "/metrics")
            found = re.search(rf'^punctual_gateway_{name}{{.*}} (\d+)', scrape.getresponse().read().decode(), re.M)
            return int(found[1]) if found else None
        except OSError:
            return None
        finally:
            scrape.close()

    def boot_count(self) -> int:
        return int(next(self.folder.glob("*.boot")).read_text().split()[-1])

    def replace_gateway(self, source: Path) -> None:
        self.gateway.kill()
        self.gateway.wait()
        shutil.rmtree(self.folder)
        shutil.copytree(source, self.folder)
        self.gateway = self.start_gateway()

    def await_each(self, controller: subprocess.Popen[str], key: str, value: str) -> dict[str, dict[str, Any]]:
        """Reads on until the status of each of the four flows has that text under the key."""
        assert controller.stdout
        limit = threading.Timer(60, controller.kill)
        limit.start()
        self.addCleanup(limit.cancel)
        latest: dict[str, dict[str, Any]] = {}
        for event in map(json.loads, controller.stdout):
            if event["event"] == "status":
                latest[event["flow"]] = event
            if sum(value in status.get(key, "") for status in latest.values()) == 4:
                limit.cancel()
                return latest
        self.fail(latest)

    def test_a_gateway_carries_its_cell_again_from_a_new_folder_and_from_a_backup(self) -> None:
        self.start("devices", self.state / "devices")
        eventually(self.heard)
        self.finish(self.gateway, interrupt=True)
        shutil.copytree(self.folder, self.scratch / "backup")
        for _ in range(2):
            self.gateway = self.start_gateway()
            eventually(self.heard)
            self.gateway.kill()
            self.gateway.wait()
        for source in "provisioned", "backup":
            used, began = self.boot_count(), time.monotonic()
            self.replace_gateway(self.scratch / source)
            eventually(self.heard, patience_s=30)
            print(f"{source}: heard again after {time.monotonic() - began:.1f} s")
            self.assertGreater(self.boot_count(), used)
            eventually(lambda: self.gauge("serving") and self.gauge("caught_up"))

    def test_a_device_that_has_lost_its_counter_is_named_with_what_to_do(self) -> None:
        devices = self.start("devices", self.state / "devices")
        controller = self.start("controller", "--json", *self.access)
        self.await_each(controller, "state", "admitted")
        self.finish(devices, interrupt=True)
        for counter in (self.state / "devices").glob("*.boot"):
            counter.unlink()
        devices = self.start("devices", self.state / "devices")
        marks = self.await_each(controller, "reason", "boot counter has gone back")
        self.assertIn("PT-1's", marks["PT-1.PV"]["reason"])

        self.finish(devices, interrupt=True)
        for mark in marks.values():
            [(name, count)] = re.findall(r"set the count in (\S+) to (\d+)", mark["reason"])
            counter = self.state / "devices" / name
            counter.write_text(re.sub(r"\d{10}", count, counter.read_text()))
        self.start("devices", self.state / "devices")
        self.await_each(controller, "state", "admitted")
        self.assertTrue(self.heard())

    def test_a_gateway_that_reaches_no_peer_is_in_trouble_until_it_does(self) -> None:
        eventually(lambda: self.gauge("serving"))
        for peer in self.peers:
            self.finish(peer, interrupt=True)
        self.replace_gateway(self.scratch / "provisioned")
        eventually(lambda: self.gauge("trouble"))
        self.assertEqual(self.gauge("serving"), 0)
        self.start("gateway", self.state / "gateways/GW-2")
        eventually(lambda: self.gauge("serving"), patience_s=30)
        self.assertGreater(self.boot_count(), 1)
