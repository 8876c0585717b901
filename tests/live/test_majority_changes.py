"""`credential --revoke`, `provision` and `apply` go by a majority of the gateways."""
import json
import shutil
import signal
import sqlite3
import subprocess
import time
from contextlib import closing

from live_plant import DEVICES, FLOWS, GATEWAYS, ServingTest, eventually

NEW_SENSOR = "PT-5,sensor,4,4\n", "PT-5.PV,PT-5,up,200,500,0.9\n"


class Deployed(ServingTest):
    """The parts run from copies of their folders, and the state folder has a backup from before their first start."""

    def setUp(self) -> None:
        super().setUp()
        self.provision()
        self.client = self.punctual("credential", "dcs", "--command").strip()
        self.backup = shutil.copytree(self.state, self.scratch / "backup")
        self.site = shutil.copytree(self.state, self.scratch / "site")
        self.gateways: dict[str, subprocess.Popen[str]] = {}

    def start_gateways(self, *names: str) -> None:
        if not self.gateways:
            self.start("air", shutil.copytree(self.plant, self.scratch / "as built"), "--folder", self.site / "air")
        for name in names:
            self.gateways[name] = self.start("gateway", self.site / "gateways" / name)

    def start_plant(self) -> None:
        self.start_gateways(*GATEWAYS)
        self.start("devices", self.site / "devices")
        eventually(lambda: len({reading["flow"] for reading in self.readings()}) == 3)

    def stop_gateways(self, *names: str) -> None:
        for name in names:
            self.finish(self.gateways[name], interrupt=True)

    def restore_on_another_machine(self) -> None:
        shutil.rmtree(self.state)
        shutil.rmtree(self.scratch / "home", ignore_errors=True)
        shutil.copytree(self.backup, self.state)

    def provision_again(self, *options: str, status: int = 0) -> str:
        return self.punctual("provision", self.plant, "--addresses", "addresses.toml", "--state", "state", *options,
                             status=status)

    def edit(self, devices: str, flows: str) -> None:
        (self.plant / "devices.csv").write_text(devices)
        (self.plant / "flows.csv").write_text(flows)

    def listed(self) -> str:
        return self.start("modbus", "--map").communicate()[0]

    def test_a_client_is_told_why_a_gateway_that_is_alone_does_not_serve_it(self) -> None:
        self.start_gateways("GW-3")
        eventually(lambda: "GW-3 says that it hears too few gateways" in self.punctual("history", status=3))

    def test_a_revocation_takes_a_majority_and_no_gateway_that_missed_it_serves_the_client(self) -> None:
        self.start_plant()
        self.stop_gateways("GW-2", "GW-3")
        self.assertIn("GW-2, GW-3 did not confirm", self.punctual("credential", "dcs", "--revoke", status=1))
        self.start_gateways("GW-2")
        eventually(self.listed)
        self.assertIn("GW-3 has not confirmed", self.punctual("credential", "dcs", "--revoke"))
        self.stop_gateways("GW-1", "GW-2")
        self.start_gateways("GW-3")
        self.assertEqual(self.start("modbus", "--map", "--access", self.client).communicate()[0], "")
        self.start_gateways("GW-2")
        eventually(self.listed)
        self.assertIn("has been revoked", self.punctual("send", "--access", self.client, "PV-1.OUT", "1", status=3))

    def test_a_backup_on_another_machine_learns_later_revocations(self) -> None:
        self.start_plant()
        self.punctual("credential", "ann")
        self.punctual("credential", "ann", "--revoke")
        self.restore_on_another_machine()
        self.assertIn("was revoked", self.punctual("credential", "ann", status=2))
        self.restore_on_another_machine()
        self.provision_again()
        self.assertEqual((self.state / "gateways/GW-1/revoked.txt").read_text(), "ann\n")

    def test_a_new_plant_is_edited_without_gateways_but_its_backup_is_not(self) -> None:
        self.edit(DEVICES + NEW_SENSOR[0], FLOWS + NEW_SENSOR[1])
        self.provision_again()
        self.assertFalse((self.state / "gateways/GW-1/founded").exists())
        self.restore_on_another_machine()
        self.assertIn("too few gateways", self.provision_again(status=2))
        self.assertFalse((self.state / "devices/PT-5.device").exists())
        self.provision_again("--recover")
        self.assertTrue((self.state / "devices/PT-5.device").exists())
        self.assertTrue((self.state / "gateways/GW-1/founded").exists())

    def test_no_number_or_key_is_given_out_on_the_word_of_one_gateway(self) -> None:
        self.start_plant()
        self.provision_again()
        self.stop_gateways("GW-2", "GW-3")
        self.provision_again()
        numbering = (self.state / "numbering.json").read_text()
        self.edit(DEVICES + NEW_SENSOR[0], FLOWS + NEW_SENSOR[1])
        self.assertIn("Start GW-2, GW-3", self.provision_again(status=2))
        self.punctual("apply", self.plant, status=3)
        self.assertEqual((self.state / "numbering.json").read_text(), numbering)
        self.start_gateways("GW-2")
        eventually(self.listed)
        self.provision_again()
        self.assertTrue((self.state / "devices/PT-5.device").exists())

    def test_a_flow_that_only_the_stores_remember_keeps_its_number(self) -> None:
        def number_of(flow: str) -> int:
            return int(json.loads((self.state / "numbering.json").read_text())["flows"][flow])

        self.start_plant()
        self.edit(DEVICES + NEW_SENSOR[0], FLOWS + NEW_SENSOR[1])
        self.provision_again()
        used = number_of("pt-5.pv")
        shutil.copytree(self.state, self.site, dirs_exist_ok=True)
        self.start("devices", self.site / "devices", "PT-5")
        eventually(lambda: self.readings("PT-5.PV"))
        time.sleep(1)  # A gateway tells its peers of a flow's serials twice a second.
        # The first release's stores knew no name of a flow that had left the lists.
        self.stop_gateways(*GATEWAYS)
        for name in GATEWAYS:
            shutil.copy(self.backup / "gateways" / name / "gateway.setup", self.site / "gateways" / name)
            with closing(sqlite3.connect(self.site / "gateways" / name / "disk/store.sqlite")) as store, store:
                store.execute("DELETE FROM notes WHERE name LIKE 'directory%' OR name LIKE '%names'")
        self.start_gateways(*GATEWAYS)
        self.assertNotIn("PT-5", eventually(self.listed))
        self.restore_on_another_machine()
        self.edit(DEVICES, FLOWS + "PT-1.T,PT-1,up,200,500,0.9\n")
        self.provision_again()
        self.assertGreater(number_of("pt-1.t"), used)

    def test_apply_waits_for_gateways_that_are_slow_to_store_a_change(self) -> None:
        self.start_plant()
        self.edit(DEVICES, FLOWS.replace("PT-2.PV,PT-2,up,200,500,0.9\n", "").replace("PT-1,up,200", "PT-1,up,100"))
        device = self.state / "devices/PT-1.device"
        before = device.read_bytes()
        apply = self.start("apply", self.plant, "--watch", "10", "--json")
        eventually(lambda: "PT-2" not in eventually(self.listed))
        time.sleep(1)
        for gateway in self.gateways.values():
            gateway.send_signal(signal.SIGSTOP)
        eventually(lambda: device.read_bytes() != before)
        time.sleep(3)
        for gateway in self.gateways.values():
            gateway.send_signal(signal.SIGCONT)
        self.assertEqual(json.loads(apply.communicate()[0])["told"], list(GATEWAYS))
