"""Certificates and keys are renewed while the loops run."""
import json
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

from live_plant import eventually
from spread_plant import SpreadTest


class RenewalTest(SpreadTest):
    def start_watch(self, *options: str | Path) -> subprocess.Popen[str]:
        watch = self.start("watch", "PT-1.PV", "--json", *options)
        assert watch.stdout
        while json.loads(watch.stdout.readline())["event"] != "reading":
            pass
        return watch

    def assert_no_gap(self, watch: subprocess.Popen[str]) -> None:
        watch.send_signal(signal.SIGINT)
        assert watch.stdout
        serials = [line["serial"] for line in map(json.loads, watch.stdout) if line["event"] == "reading"]
        self.assertGreater(len(serials), 10)
        self.assertEqual(serials, list(range(serials[0], serials[-1] + 1)))


class Certificates(RenewalTest):
    def warnings(self) -> list[str]:
        return [line["reason"] for line in self.attempt("watch", "--for", "1")
                if line["event"] == "gateway" and line["state"] == "needs_renewal"]

    def page_warns(self, port: int) -> bool:
        try:
            with urllib.request.urlopen(f"http://127.0.0.1:{port}/moment/newest.json") as moment:
                return any(alarm["title"] == "certificate needs renewing" for alarm in json.load(moment)["alarms"])
        except OSError:
            return False

    def days_left(self, holder: str) -> int:
        with urllib.request.urlopen(f"http://127.0.0.1:{self.metrics}/metrics") as page:
            (line,) = [line for line in page.read().decode().splitlines() if f'holder="{holder}"' in line]
        return round((float(line.split()[-1]) - time.time()) / 86400)

    def test_they_warn_and_are_renewed_with_their_authority(self) -> None:
        self.spread()
        self.punctual("credential", "historian")
        self.punctual("renew", "certificates", "--days", "100")
        historian = self.copy("clients/historian")
        forgotten = Path(shutil.copytree(historian, self.scratch / "forgotten"))
        controller = self.start_controller()
        watch = self.start_watch("--access", historian)
        self.assertEqual(self.days_left("GW-1"), 100)
        port = self.free_port()
        self.start("view", self.plant, "--port", str(port))
        eventually(lambda: self.page_warns(port))

        self.punctual("renew", "certificates")
        eventually(lambda: any("certificate of historian expires" in warning for warning in self.warnings()))
        self.assertEqual((self.days_left("GW-1"), self.days_left("historian")), (730, 100))
        self.punctual("renew", status=1)

        self.assertIn("in use at air, historian.", self.punctual("renew", "authority", "--watch", "5", status=1))
        self.copy("clients/historian")
        self.copy("air")
        self.punctual("renew", "authority")
        self.assertEqual(self.warnings(), [])
        self.assertIn("retired authority", self.punctual("watch", "--for=1", "--access", forgotten, status=3))
        self.assert_no_gap(watch)
        self.assertEqual(self.changes_of_state(controller), set())

    def test_a_stolen_authority_ends_at_once_and_a_stopped_plant_can_be_renewed(self) -> None:
        run = self.run_plant()
        stolen = self.copy("clients/operator")
        self.punctual("renew", "authority", "--stolen")
        self.assertIn("retired authority", self.punctual("watch", "--for=1", "--access", stolen, status=3))
        self.finish(run, interrupt=True)
        self.assertIn("while the plant runs", self.punctual("renew", "hop-key", status=3))
        self.assertIn("Nothing has changed", self.punctual("renew", "authority", status=1))
        stolen = self.copy("clients/operator")
        self.punctual("renew", "authority", "--stolen", "--watch", "1", status=1)
        self.run_plant()
        self.assertIn("retired authority", self.punctual("watch", "--for=1", "--access", stolen, status=3))
        self.punctual("renew", "authority", "--stolen")


class Keys(RenewalTest):
    def test_one_new_hop_key_is_one_row_of_the_audit_trail(self) -> None:
        self.spread()
        self.punctual("renew", "hop-key")
        rows = eventually(lambda: self.attempt("history", "--kind", "audit"))
        self.assertEqual([row["detail"] for row in rows], ["hop key: number 1"])

    def test_the_plant_key_is_not_renewed_over_an_edit_that_was_only_provisioned(self) -> None:
        self.spread()
        for name in "devices.csv", "flows.csv":
            rows = (self.plant / name).read_text().splitlines()
            (self.plant / name).write_text("\n".join(row for row in rows if "PT-2" not in row))
        self.punctual("provision", self.plant, "--addresses=addresses.toml", "--state=state")
        self.assertIn("not in force", self.punctual("renew", "plant-key", "--watch", "4", status=2))
        self.punctual("apply", self.plant, "--watch", "6")
        self.assertIn("under the new key", self.punctual("renew", "plant-key", "--watch", "4", status=1))

    def test_the_plant_key_is_renewed_though_the_command_is_killed(self) -> None:
        with open(self.plant / "devices.csv", "a") as devices:
            devices.write("RP-1,repeater,6,6\n")
        self.run_plant()
        controller = self.start_controller()
        watch = self.start_watch()
        device = self.state / "devices/PV-1.device"
        before = device.read_bytes()
        first = self.start("renew", "plant-key")
        eventually(lambda: device.read_bytes() != before)
        first.kill()
        first.wait()
        self.punctual("renew", status=1)
        self.punctual("renew", "plant-key")
        self.punctual("renew")
        self.punctual("renew", "hop-key")
        self.assert_no_gap(watch)
        self.assertEqual(self.changes_of_state(controller), set())

    def test_it_waits_for_devices_elsewhere_and_reaches_what_was_off_or_restored(self) -> None:
        gateways = self.spread()
        backup = shutil.copytree(self.state, self.scratch / "backup")
        self.assertIn("heard PT-1, PT-2, PT-3, PV-1 under",
                      self.punctual("renew", "plant-key", "--watch", "4", status=1))
        self.finish(gateways["GW-3"], interrupt=True)
        self.copy("devices")
        self.punctual("renew", "plant-key")
        keys, device = (self.state / "renewed.keys").read_bytes(), (self.state / "devices/PT-1.device").read_bytes()

        returned = self.scratch / "machines/gateways/GW-3"
        self.start("gateway", returned)
        eventually(lambda: (returned / "renewed.keys").read_bytes() == keys)
        shutil.rmtree(self.state)
        shutil.copytree(backup, self.state)
        self.punctual("provision", self.plant, "--addresses=addresses.toml", "--state=state")
        self.assertEqual((self.state / "devices/PT-1.device").read_bytes(), device)
        eventually(self.readings)
