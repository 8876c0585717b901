"""Parts that are started by themselves, each on a clock that owes nothing to the air's."""
import http.client
import shutil
import socket
from contextlib import suppress
from pathlib import Path

from live_plant import GATEWAYS, LiveTest, eventually


def open_files(process: int) -> set[str]:
    names = set()
    for descriptor in Path(f"/proc/{process}/fd").iterdir():
        with suppress(FileNotFoundError):
            names.add(str(descriptor.readlink()))
    return names


class Spread(LiveTest):
    def test_parts_start_by_themselves_in_any_order(self) -> None:
        state = self.provision()
        metrics = self.free_port()
        self.start("devices", state / "devices")
        self.start("gateway", state / "gateways/GW-1", "--metrics", str(metrics))
        self.start("gateway", state / "gateways/GW-2")
        self.start("gateway", state / "gateways/GW-3")
        air = self.start("air", self.plant, "--folder", state / "air")
        access = "--access", state / "clients/operator"
        eventually(lambda: self.readings(*access))
        self.assertIn("running already", self.punctual("gateway", state / "gateways/GW-2", status=3))

        air.kill()
        self.start("air", self.plant, "--folder", state / "air")
        self.start("controller", *access)
        eventually(lambda: self.attempt("history", "PV-1.OUT", "--kind", "receipts", *access))

        for half_a_request in [b"", b"GET /met"] * 50:
            self.enterContext(socket.create_connection(("127.0.0.1", metrics), timeout=10)).sendall(half_a_request)
        scrape = http.client.HTTPConnection("127.0.0.1", metrics, timeout=10)
        self.addCleanup(scrape.close)
        scrape.request("GET", "/metrics")
        self.assertRegex(scrape.getresponse().read().decode(), r'punctual_gateway_syncs_total\{gateway="GW-1"\} [1-9]')

    def test_the_devices_of_one_process_share_one_link_to_the_air(self) -> None:
        state = self.provision()
        self.start("air", self.plant, "--folder", state / "air")
        devices = self.start("devices", state / "devices")
        for name in GATEWAYS:
            self.start("gateway", state / "gateways" / name)
        eventually(lambda: self.readings("--access", state / "clients/operator"))
        tcp = {f"socket:[{row.split()[9]}]" for row in Path("/proc/net/tcp").read_text().splitlines()[1:]}
        self.assertEqual(len(tcp & open_files(devices.pid)), 1)

    def test_a_scenario_gets_its_record_from_gateways_elsewhere(self) -> None:
        state = self.provision()
        self.scenario.write_text("duration_s = 10\n")
        shutil.copytree(state / "gateways", self.scratch / "elsewhere")
        gateways = {name: self.start("gateway", self.scratch / "elsewhere" / name) for name in GATEWAYS}
        run = self.start("run", self.plant, self.scenario, "--record", self.record, "--state", state,
                         "--addresses", self.scratch / "addresses.toml", "--without", "gateways")
        self.assertIn("punctual stored", self.finish(run))
        for name, gateway in gateways.items():
            self.finish(gateway, interrupt=True)
            stored = self.punctual("stored", self.scratch / "elsewhere" / name)
            (self.record / "stored" / f"{name}.csv").write_text(stored)
        self.assertGreater(self.audit()["on_time_share"], 0)
        self.assertIn("no such folder", self.punctual("stored", state / "gateways/GW-1", "--disk", "typo", status=2))
