"""`provision` and `run` put nothing in force that only `apply` may grant, and old folders find today's gateways."""
import shutil
import subprocess
import tomllib
from pathlib import Path

from live_plant import DEVICES, FLOWS, GATEWAYS, ServingTest, eventually


class HeldBack(ServingTest):
    def provision_again(self, *options: str) -> str:
        return self.punctual("provision", self.plant, "--addresses", "addresses.toml", "--state", "state", *options)

    def start_gateway(self, name: str) -> subprocess.Popen[str]:
        return self.start("gateway", shutil.copytree(self.state / "gateways" / name, self.scratch / name))

    def deploy(self) -> dict[str, subprocess.Popen[str]]:
        self.start("air", self.plant, "--folder", self.provision() / "air")
        gateways = {name: self.start_gateway(name) for name in GATEWAYS}
        eventually(self.answers)
        return gateways

    def answers(self, *options: str | Path) -> bool:
        return bool(self.start("modbus", "--map", *options).communicate()[0])

    def listed_gateways(self) -> set[str]:
        return set(tomllib.loads((self.state / "addresses.toml").read_text())["gateways"])

    def differences(self) -> list[str]:
        return list(self.attempt("apply", self.plant, "--dry-run")[0]["differences"])

    def rename(self, old: str, new: str) -> None:
        for file in self.plant / "devices.csv", self.scratch / "addresses.toml":
            file.write_text(file.read_text().replace(old, new))

    def test_a_row_that_was_not_granted_stays_out_whether_or_not_the_plant_runs(self) -> None:
        gateways = self.deploy()
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1,up,200,500", "PT-1,up,200,2"))
        device = self.state / "devices/PT-1.device"
        granted = device.read_bytes()
        self.punctual("apply", self.plant, "--watch", "6", status=1)
        self.assertEqual(device.read_bytes(), granted)
        self.provision_again()
        self.assertEqual(device.read_bytes(), granted)
        for gateway in gateways.values():
            self.finish(gateway, interrupt=True)
        self.provision_again("--recover")
        self.assertEqual(device.read_bytes(), granted)
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1,up,200,500", "PT-1,up,250,2"))
        self.provision_again("--recover")
        self.assertEqual(device.read_bytes(), granted)
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1,up,200,500", "PT-1,up,200,400"))
        self.provision_again("--recover")
        self.assertNotEqual(device.read_bytes(), granted)

    def test_a_running_plant_keeps_its_gateways_channels_and_promises_for_apply(self) -> None:
        self.deploy()
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1,up,200,500", "PT-1,up,200,400"))
        (self.plant / "devices.csv").write_text(DEVICES.replace("GW-3,gateway,0,10\n", ""))
        (self.plant / "plant.toml").write_text('name = "small"\n[radio]\nchannels = [11, 12, 13]\n')
        setup = self.state / "gateways/GW-1/gateway.setup"
        in_force, asked = setup.read_bytes(), self.differences()
        self.assertEqual(len(asked), 3)
        self.provision_again()
        self.assertEqual((setup.read_bytes(), self.differences()), (in_force, asked))
        # As in a state folder of 0.2.0.
        (self.state / "settings").unlink()
        self.assertEqual(self.differences(), asked)

    def test_a_plant_that_stops_while_a_gateway_is_renamed_goes_on_from_that_stage(self) -> None:
        run = self.run_plant()
        (self.plant / "devices.csv").write_text(DEVICES.replace("GW-3", "O'Neill"))
        apply = self.start("apply", self.plant)
        assert apply.stdout
        self.assertTrue(any("has no vote" in line for line in apply.stdout))
        apply.kill()
        self.finish(run, interrupt=True)
        # The sensor that never runs is no reason to keep a gateway, even for an `apply` that takes over from another.
        self.run_plant("--without", "PT-3")
        self.assertEqual(self.listed_gateways(), {*GATEWAYS, "O'Neill"})
        apply = self.start("apply", self.plant, "--watch", "6")
        assert apply.stdout
        self.assertTrue(any("hands over its devices" in line for line in apply.stdout))
        apply.kill()
        apply.wait()
        self.assertIn("in force on GW-1, GW-2, O'Neill", self.punctual("apply", self.plant, "--watch", "6"))

    def test_a_drill_has_ports_of_its_own_for_a_gateway_that_the_files_lack(self) -> None:
        run = self.run_plant()
        (self.plant / "devices.csv").write_text(DEVICES.replace("GW-3", "GW-4"))
        apply = self.start("apply", self.plant)
        assert apply.stdout
        self.assertTrue(any("has no vote" in line for line in apply.stdout))
        apply.kill()
        apply.wait()
        self.start("backup", self.scratch / "saved").wait()
        self.punctual("restore", "saved", "copy", "--drill", "--state", "drill")
        real, drill = (tomllib.loads((state / "addresses.toml").read_text())["gateways"]
                       for state in (self.state, self.scratch / "drill"))
        self.assertIn("GW-3", drill)
        self.assertFalse(set(real.values()) & set(drill.values()))
        self.finish(run, interrupt=True)

    def test_folders_from_before_two_gateways_were_replaced_still_serve(self) -> None:
        gateways = self.deploy()
        self.start("devices", self.state / "devices")
        self.punctual("credential", "historian")
        backup = shutil.copytree(self.state, self.scratch / "backup", ignore=shutil.ignore_patterns("*.sock"))
        access = shutil.copytree(self.state / "clients/operator", self.scratch / "operator")
        for old, new in ("GW-1", "GW-4"), ("GW-2", "GW-5"):
            self.finish(gateways.pop(old), interrupt=True)
            self.rename(old, new)
            (self.scratch / "new.toml").write_text(f'[gateways]\n{new} = "127.0.0.1:{self.free_port()}"')
            apply = self.start("apply", self.plant, "--addresses", self.scratch / "new.toml")
            assert apply.stdout
            self.assertTrue(any("start it from a copy" in line for line in apply.stdout))
            gateways[new] = self.start_gateway(new)
            self.finish(apply)
        self.assertTrue(self.answers("--access", access))
        self.punctual("credential", "historian", "--revoke", "--state", shutil.copytree(backup, self.scratch / "copy"))
        self.finish(gateways.pop("GW-3"), interrupt=True)
        eventually(lambda: self.answers("--access", access))

        for gateway in gateways.values():
            self.finish(gateway, interrupt=True)
        shutil.rmtree(self.scratch / "home")
        self.punctual("provision", self.plant, "--addresses", "addresses.toml", "--state", backup, "--recover")
