"""Nothing that is done from a backup, or with folders that were left behind, undoes a renewal or a revocation."""
import signal
from pathlib import Path

from live_plant import FLOWS, GATEWAYS, eventually
from spread_plant import SpreadTest


class RetiredKeys(SpreadTest):
    def device_files(self) -> dict[Path, bytes]:
        return {file: file.read_bytes() for file in self.state.glob("devices/*.device")}

    def renew_plant_key(self) -> None:
        eventually(lambda: "under the new key" in self.punctual("renew", "plant-key", "--watch", "4", status=1))
        self.copy("devices")
        self.punctual("renew", "plant-key")
        self.copy("devices")

    def test_run_from_a_backup_keeps_the_renewed_keys(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        self.back_up()
        run = self.run_plant()
        self.punctual("renew", "plant-key")
        renewed = self.device_files()
        self.finish(run, interrupt=True)
        self.restore()
        self.run_plant()
        self.assertEqual(self.device_files(), renewed)

    def test_gateways_keep_their_keys_under_a_backups_folders_and_apply_mends_the_devices_files(self) -> None:
        self.spread()
        self.punctual("renew", "hop-key")
        self.back_up()
        self.renew_plant_key()
        renewed = self.device_files()
        self.stop_gateways(*GATEWAYS)
        self.restore(on_another_machine=True)
        self.punctual("provision", self.plant, "--addresses=addresses.toml", "--state=state")
        for name in GATEWAYS:
            self.copy(f"gateways/{name}")
            self.start_gateway(name)
        eventually(self.readings)
        self.assertIn("have retired keys", self.complaint())
        self.punctual("apply", self.plant)
        self.assertEqual(self.device_files(), renewed)

    def test_a_device_is_not_called_removed_while_the_mesh_has_a_hop_key_that_it_knows(self) -> None:
        self.spread()
        self.air.send_signal(signal.SIGSTOP)
        for file in self.plant.glob("*.csv"):
            file.write_text("".join(row for row in file.read_text().splitlines(True) if "PT-3" not in row))
        apply = self.start("apply", self.plant, "--wait=1")
        self.assertIn("hop key that a revoked device knows", apply.communicate()[0])
        self.assertEqual(apply.returncode, 1)
        self.air.send_signal(signal.SIGCONT)
        self.punctual("apply", self.plant)

    def test_a_renewal_from_a_backup_gives_devices_the_lists_in_force(self) -> None:
        self.spread()
        self.back_up()
        (self.plant / "flows.csv").write_text(FLOWS + "PV-1.AUX,PV-1,down,250,500,0.9\n")
        self.punctual("apply", self.plant)
        applied = self.device_files()
        self.restore(on_another_machine=True)
        self.punctual("renew", "hop-key")
        self.assertEqual(self.device_files(), applied)

    def test_a_folder_that_run_has_left_behind_confirms_no_revocation(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        self.punctual("credential", "dcs", "--command")
        self.assertIn("GW-1, GW-2, GW-3 did not confirm", self.punctual("credential", "dcs", "--revoke", status=1))
