"""What is changed with the plant stopped is in force for backups and old folders too, and what was refused is not."""
import os
from pathlib import Path

from live_plant import DEVICES, FLOWS, GATEWAYS, eventually
from spread_plant import SpreadTest


class StoppedChanges(SpreadTest):
    def device_file(self) -> bytes:
        return (self.state / "devices/PT-1.device").read_bytes()

    def set_channels(self, *channels: int) -> None:
        (self.plant / "plant.toml").write_text(f'name = "small"\n[radio]\nchannels = {list(channels)}\n')

    def test_a_backup_gives_out_the_channels_in_use(self) -> None:
        self.set_channels(11, 12, 13, 14)
        self.provision()
        self.back_up()
        self.set_channels(21, 22, 23, 24)
        self.spread()
        in_use = self.device_file()
        self.restore(on_another_machine=True)
        self.assertNotEqual(self.device_file(), in_use)
        self.punctual("provision", self.plant, "--addresses=addresses.toml", "--state=state")
        self.assertEqual(self.device_file(), in_use)
        self.restore(on_another_machine=True)
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-2,up,200", "PT-2,up,400"))
        self.assertNotIn("channels", self.punctual("apply", self.plant, "--addresses=addresses.toml"))
        self.assertEqual(self.device_file(), in_use)

    def test_run_leaves_out_channels_that_apply_refused(self) -> None:
        self.set_channels(11, 12, 13, 14)
        run = self.run_plant()
        in_use = self.device_file()
        self.set_channels(21, 22, 23, 24)
        self.punctual("apply", self.plant, status=2)
        self.finish(run, interrupt=True)
        self.finish(self.run_plant(), interrupt=True)
        self.assertEqual(self.device_file(), in_use)
        (self.state / "apply.ungranted").unlink()
        self.run_plant()
        self.assertNotEqual(self.device_file(), in_use)

    def test_a_backup_leaves_out_a_deadline_that_was_refused_since(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        self.back_up()
        run = self.run_plant()
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-2,up,200,500", "PT-2,up,200,2"))
        [done] = self.attempt("apply", self.plant, "--watch", "6")
        self.assertEqual([flow["flow"] for flow in done["kept"]], ["PT-2.PV"])
        self.finish(run, interrupt=True)
        self.restore()
        self.run_plant()
        self.assertIn("500 -> 2", self.punctual("apply", self.plant, "--dry-run"))

    def test_a_setting_still_needs_a_restart_after_provision(self) -> None:
        self.spread()
        (self.plant / "plant.toml").write_text('name = "small"\n[radio]\nnoise_dbm = -90\n')
        self.assertIn("needs_restart", self.attempt("apply", self.plant)[0])
        for _ in range(2):
            self.punctual("provision", self.plant, "--addresses=addresses.toml", "--state=state")
            self.assertIn("needs_restart", self.attempt("apply", self.plant)[0])
        self.stop_gateways(*GATEWAYS)
        self.punctual("provision", self.plant, "--addresses=addresses.toml", "--state=state")
        for name in GATEWAYS:
            self.start_gateway(name)
        eventually(self.readings)
        self.assertNotIn("needs_restart", self.attempt("apply", self.plant)[0])

    def test_an_old_client_finds_a_gateway_that_a_start_has_added(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        client = self.copy("clients/operator")
        (self.plant / "devices.csv").write_text(DEVICES + "GW-4,gateway,10,10\n")
        self.run_plant()

        def finds_it(*access: str | Path) -> bool:
            return any("GW-4" in event.values() and "working" in event.values()
                       for event in self.attempt("watch", "--for", "5", *access))

        eventually(finds_it)
        eventually(lambda: self.readings("--access", client))
        self.assertTrue(finds_it("--access", client))

    def test_a_sensor_is_heard_though_apply_is_killed_between_its_file_and_the_gateways(self) -> None:
        self.spread()
        former = self.device_file()
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-1,up,200,500", "PT-1,up,200,800"))
        pipe = self.state / "clients/slow/addresses.toml"
        pipe.parent.mkdir()
        os.mkfifo(pipe)
        apply = self.start("apply", self.plant)
        with pipe.open("w"):  # `apply` reads it after it has written the devices' files.
            pipe.unlink()
            self.assertNotEqual(self.device_file(), former)
            apply.kill()
            apply.wait()
        eventually(lambda: not self.attempt("apply", self.plant, "--dry-run")[0]["differences"])
        self.copy("devices")
        eventually(lambda: self.readings("PT-1.PV"))
