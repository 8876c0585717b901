"""`punctual apply` adds and removes gateways while a primary and a standby run their loops."""
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
from datetime import UTC, datetime
from pathlib import Path

from live_plant import DEVICES, FLOWS, GATEWAYS, ServingTest, children_of, eventually


class ChangingGateways(ServingTest):
    def list_gateways(self, without: str) -> None:
        kept = [row for row in DEVICES.splitlines() if not row.startswith(without + ",")]
        (self.plant / "devices.csv").write_text("\n".join([*kept, "GW-4,gateway,10,10"]) + "\n")

    def start_gateway(self, name: str) -> subprocess.Popen[str]:
        """From a copy of its folder, which `apply` does not bring up to date."""
        return self.start("gateway", shutil.copytree(self.state / "gateways" / name, self.scratch / name))

    def test_one_takes_anothers_place_though_apply_is_killed(self) -> None:
        run = self.run_plant()
        controller = self.start_controller()
        old_folder = Path(shutil.copytree(self.state / "clients/operator", self.scratch / "operator"))
        standby = self.start("controller", "--standby", "--json")
        with open(self.scratch / "seen", "w") as seen:
            watch = self.enterContext(
                subprocess.Popen([os.environ["PUNCTUAL"], "watch", "PT-1.PV", "--json"], stdout=seen))
        self.addCleanup(watch.kill)

        self.list_gateways(without="GW-1")
        for last_words in "gets its vote", "hands over its devices":
            apply = self.start("apply", self.plant, "--watch", "6")
            assert apply.stdout
            self.assertTrue(any(last_words in line for line in apply.stdout))
            apply.kill()
            apply.wait()
        self.assertRegex(self.punctual("apply", self.plant, "--watch", "6"), "in force on GW-2, GW-3, GW-4")
        self.assertEqual({name for name in children_of(run) if name.startswith("GW")}, {"GW-2", "GW-3", "GW-4"})
        self.assertTrue((self.state / "removed/GW-1.1/disk").exists())
        self.assertIn("Nothing has changed", self.punctual("apply", self.plant))

        watch.send_signal(signal.SIGINT)
        watch.wait()
        events = map(json.loads, (self.scratch / "seen").read_text().splitlines())
        acknowledged = {event["serial"] for event in events if event["event"] == "reading"}
        self.assertGreater(len(acknowledged), 10)
        history = self.punctual("history", "PT-1.PV", "--json", "--access", old_folder)
        self.assertLessEqual(acknowledged, {json.loads(line)["serial"] for line in history.splitlines()})
        self.assertNotIn('"in_charge":true', self.finish(standby, interrupt=True))
        self.assertEqual(self.changes_of_state(controller), set())

    def test_one_stays_if_a_flow_loses_its_promise_without_it(self) -> None:
        run = self.run_plant()
        (self.plant / "devices.csv").write_text(DEVICES.replace("GW-1,gateway,0,0\n", ""))
        apply = self.start("apply", self.plant, "--watch", "6")
        assert apply.stdout
        self.assertTrue(any("hands over its devices" in line for line in apply.stdout))
        os.kill(children_of(run)["PT-2"], signal.SIGSTOP)
        self.assertRegex(apply.stdout.read(), "(?s)GW-1 is a full member.*GW-1 stays, since 1 of the flows.*PT-2.PV")
        self.assertEqual(apply.wait(), 1)

        # It still does after an `apply` that is killed before it has judged that again.
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1,up,200", "PT-1,up,400"))
        pipe = self.state / "clients/slow/addresses.toml"
        pipe.parent.mkdir()
        os.mkfifo(pipe)
        apply = self.start("apply", self.plant)
        with pipe.open("w"):  # `apply` reads it as it writes the edited row.
            pipe.unlink()
            apply.kill()
            apply.wait()
        eventually(lambda: not (self.state / "apply.rollout").exists())
        self.finish(run, interrupt=True)
        self.assertIn("GW-1", children_of(self.run_plant()))

    def test_a_dead_one_is_replaced_on_machines_of_their_own(self) -> None:
        addresses = self.scratch / "addresses.toml"
        lines = [f'{name} = "127.0.0.1:{self.free_port()}"' for name in ("air", *GATEWAYS, "GW-4")]
        addresses.write_text("\n".join([lines[0], "[gateways]", *lines[1:4]]))
        self.punctual("provision", self.plant, "--addresses", addresses, "--state", self.state)
        self.start("air", self.plant, "--folder", self.state / "air")
        self.start("devices", self.state / "devices")
        gateways = {name: self.start_gateway(name) for name in GATEWAYS}
        eventually(self.readings)
        gateways["GW-2"].kill()
        controller = self.start_controller()

        self.list_gateways(without="GW-2")
        self.assertIn("has no address", self.punctual("apply", self.plant, "--addresses", addresses, status=2))
        addresses.write_text("\n".join(["[gateways]", lines[4]]))
        apply = self.start("apply", self.plant, "--addresses", addresses)
        assert apply.stdout
        self.assertTrue(any("start it from a copy" in line for line in apply.stdout))
        self.start_gateway("GW-4")
        self.assertIn("in force on GW-1, GW-3, GW-4", apply.stdout.read())
        self.assertEqual(apply.wait(), 0)

        # Now the running controller has a majority only with the gateway that its folder did not name.
        killed_at = datetime.now(UTC)
        gateways["GW-3"].kill()
        time.sleep(2)
        controller.send_signal(signal.SIGINT)
        assert controller.stdout
        events = map(json.loads, controller.stdout)
        for mark in (event for event in events if event.get("state") == "degraded"):
            self.assertGreater(datetime.fromisoformat(mark["time"]), killed_at, mark)
            self.assertNotEqual(mark["cause"], "no_replica")

    def test_a_new_ones_corrected_address_is_taken(self) -> None:
        self.provision()
        self.start("air", self.plant, "--folder", self.state / "air")
        self.start("devices", self.state / "devices")
        for name in GATEWAYS:
            self.start_gateway(name)
        eventually(self.readings)
        self.start_controller()
        (self.plant / "devices.csv").write_text(DEVICES + "GW-4,gateway,10,10\n")
        wrong, corrected = (f"127.0.0.1:{self.free_port()}" for _ in range(2))
        addresses = self.scratch / "new.toml"
        for address in wrong, corrected:
            addresses.write_text(f'[gateways]\nGW-4 = "{address}"')
            apply = self.start("apply", self.plant, "--addresses", addresses)
            assert apply.stdout
            self.assertTrue(any("Waiting for GW-4 to answer" in line for line in apply.stdout))
            apply.send_signal(signal.SIGINT)
            self.assertIn("It still waits for", apply.stdout.read())
            self.assertEqual(apply.wait(), 1)
        kept = tomllib.loads((self.state / "gateways/GW-4/addresses.toml").read_text())["gateways"]["GW-4"]
        self.assertEqual(kept, corrected)
        self.start_gateway("GW-4")
        self.assertIn("GW-4 is a full member", self.punctual("apply", self.plant))
        addresses.write_text(f'[gateways]\nGW-4 = "{wrong}"')
        self.assertIn("GW-4 keeps its address", self.punctual("apply", self.plant, "--addresses", addresses))
