"""Parts that run by themselves while the plant is provisioned again."""
import shutil

from live_plant import DEVICES, FLOWS, GATEWAYS, ServingTest, eventually
from test_renamed_gateways import is_one


class ProvisionedAgain(ServingTest):
    def provision_again(self) -> None:
        self.punctual("provision", self.plant, "--addresses", "addresses.toml", "--state", "state")

    def start_gateways(self) -> None:
        for name in GATEWAYS:
            self.start("gateway", self.state / "gateways" / name)
        eventually(lambda: self.start("modbus", "--map").communicate()[0])

    def test_an_air_that_plays_events_hears_a_new_device(self) -> None:
        self.scenario.write_text('duration_s = 600\n[[event]]\nat_s = 0\ntype = "obstruct"\n'
                                 'devices = ["PT-2"]\nloss_db = 100\n')
        self.start("air", self.plant, self.scenario, "--folder", self.provision() / "air")
        self.start_gateways()
        self.start("devices", self.state / "devices", "PT-1", "PT-2")
        eventually(self.readings)
        (self.plant / "devices.csv").write_text(DEVICES + "PT-5,sensor,4,4\n")
        (self.plant / "flows.csv").write_text(FLOWS + "PT-5.PV,PT-5,up,200,500,0.9\n")
        self.provision_again()
        newcomer = self.start("devices", self.state / "devices", "PT-5")
        heard = {line["flow"] for line in self.attempt("watch", "--for", "6") if line["event"] == "reading"}
        self.assertIsNone(newcomer.poll())
        self.assertEqual(heard, {"PT-1.PV", "PT-5.PV"})

    def test_a_gateways_backup_links_to_one_that_has_come_back(self) -> None:
        self.provision()
        lists = {file: file.read_text() for file in (self.scratch / "addresses.toml", self.plant / "devices.csv")}
        for file, text in lists.items():
            file.write_text("\n".join(line for line in text.splitlines() if "GW-3" not in line))
        self.provision_again()
        backup = shutil.copytree(self.state / "gateways/GW-1", self.scratch / "backup")
        for file, text in lists.items():
            file.write_text(text)
        self.provision_again()
        port = self.free_port()
        self.start("air", self.plant, "--folder", self.state / "air")
        self.start("gateway", backup, f"--metrics={port}")
        self.start("gateway", self.state / "gateways/GW-3")
        eventually(lambda: is_one("serving", port), patience_s=4)
