"""Nothing that is done from a backup, or with folders that were left behind, undoes a renewal or a revocation."""
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

from known_issue import equal_to, expect_known_issue
from live_plant import DEVICES, FLOWS, GATEWAYS, eventually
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

    def store_a_switch_at_one_gateway(self) -> list[Path]:
        """Returns what keeps the others from storing it."""
        self.spread()
        eventually(lambda: "under the new key" in self.punctual("renew", "plant-key", "--watch", "4", status=1))
        self.copy("devices")
        # The next command uses up one version, and the one after that is the switch.
        switch = max(int(file.name.split("-")[1]) for file in self.state.glob("renewed.keys-*")) + 2
        obstacles = [self.machine(f"gateways/{name}/renewed.keys-{switch}") for name in GATEWAYS[1:]]
        for obstacle in obstacles:
            obstacle.mkdir()
        self.assertIn("has stored the keys", self.punctual("renew", "plant-key", "--watch", "15", status=1))
        return obstacles

    def crash_and_command_the_valve_through(self, *names: str) -> None:
        for gateway in self.gateways.values():
            gateway.kill()
            gateway.wait()
        for name in names:
            self.start_gateway(name)
        eventually(self.readings)
        self.punctual("send", "PV-1.OUT", "1")

    def outlast_the_old_key(self) -> None:
        """A device drops it 8 s after the first message under the new one."""
        self.punctual("watch", "--for", "12")

    def test_a_switch_of_keys_that_no_majority_has_stored_leaves_the_valves_their_old_key(self) -> None:
        self.store_a_switch_at_one_gateway()
        self.crash_and_command_the_valve_through(*GATEWAYS[1:])

    def test_so_does_one_that_its_only_holder_restarts_with(self) -> None:
        self.store_a_switch_at_one_gateway()
        self.crash_and_command_the_valve_through(*GATEWAYS)
        self.outlast_the_old_key()
        self.crash_and_command_the_valve_through(*GATEWAYS[1:])

    def test_the_gateways_finish_a_switch_of_keys_that_one_has_stored(self) -> None:
        for obstacle in self.store_a_switch_at_one_gateway():
            obstacle.rmdir()
        self.crash_and_command_the_valve_through("GW-1", "GW-2")
        self.outlast_the_old_key()
        self.crash_and_command_the_valve_through("GW-2", "GW-3")
        self.punctual("renew", "plant-key")

    def restore_gateways_after(self, change: Callable[[], object]) -> None:
        self.stop_gateways(*GATEWAYS)
        backups = shutil.copytree(self.machine("gateways"), self.scratch / "gateways")
        for name in GATEWAYS:
            self.start_gateway(name)
        eventually(self.readings)
        change()
        self.stop_gateways(*GATEWAYS)
        shutil.rmtree(self.machine("gateways"))
        shutil.copytree(backups, self.machine("gateways"))
        self.start_restored_gateways()

    def start_restored_gateways(self) -> None:
        for name in GATEWAYS:
            self.start_gateway(name)
        eventually(lambda: "has started from a backup" in self.punctual("watch", "--for", "1", status=3))

    def test_gateways_that_are_all_restored_get_revocations_and_keys_back_from_the_state_folder(self) -> None:
        self.spread()
        client = self.punctual("credential", "dcs", "--command").strip()
        self.restore_gateways_after(lambda: (self.punctual("credential", "dcs", "--revoke"),
                                             self.punctual("renew", "hop-key")))
        self.punctual("renew")
        self.assertIn("has been revoked", self.punctual("send", "--access", client, "PV-1.OUT", "1", status=3))
        keys = self.machine("gateways/GW-1/renewed.keys")
        eventually(lambda: keys.exists() and keys.read_bytes() == (self.state / "renewed.keys").read_bytes())

    def test_gateways_that_are_all_restored_serve_no_revoked_client_even_after_a_restart(self) -> None:
        self.spread()
        client = self.punctual("credential", "historian").strip()
        self.restore_gateways_after(lambda: self.punctual("credential", "historian", "--revoke"))
        self.assertFalse(self.readings("--access", client))
        self.stop_gateways(*GATEWAYS)
        self.start_restored_gateways()
        self.assertFalse(self.readings("--access", client))
        self.punctual("renew")
        eventually(self.readings)
        self.assertFalse(self.readings("--access", client))

    def test_gateways_that_are_all_restored_hear_no_transmitter_that_was_replaced_since(self) -> None:
        self.spread()
        head, *rows = DEVICES.splitlines()
        (self.plant / "devices.csv").write_text(
            "\n".join([f"{head},hardware", *(f"{row},{int(row.startswith('PT-2'))}" for row in rows)]))
        self.restore_gateways_after(lambda: self.assertTrue(self.attempt("apply", self.plant, "--watch", "6")))
        self.punctual("renew")
        eventually(self.readings)
        heard = {line["flow"] for line in self.attempt("watch", "--for", "10") if line["event"] == "reading"}
        self.assertEqual(heard, {"PT-1.PV", "PT-3.PV"})

    def test_gateways_that_are_restored_with_the_state_folder_get_the_recorded_keys(self) -> None:
        self.spread()
        self.back_up()
        self.restore_gateways_after(lambda: self.punctual("renew", "hop-key"))
        renewed = (self.state / "renewed.keys").read_bytes()
        self.restore()
        self.punctual("renew")
        keys = self.machine("gateways/GW-1/renewed.keys")
        eventually(lambda: keys.exists() and keys.read_bytes() == renewed, patience_s=20)

    def test_known_issue_gateways_that_are_all_restored_get_no_lists_that_were_never_in_force(self) -> None:
        def provision_without_a_sensor() -> None:
            for name, rows in (("devices.csv", DEVICES), ("flows.csv", FLOWS)):
                (self.plant / name).write_text("\n".join(row for row in rows.splitlines() if "PT-2" not in row))
            self.punctual("provision", self.plant, "--addresses", self.write_addresses(), "--state", self.state)

        self.spread()
        self.restore_gateways_after(provision_without_a_sensor)
        self.punctual("renew")
        eventually(self.readings)
        heard = {line["flow"] for line in self.attempt("watch", "--for", "10") if line["event"] == "reading"}
        expect_known_issue(heard, right=equal_to({"PT-1.PV", "PT-2.PV", "PT-3.PV"}),
                           at_worst=equal_to({"PT-1.PV", "PT-3.PV"}))

    def test_gateways_that_are_all_restored_still_wait_after_a_drill(self) -> None:
        self.spread()
        self.stop_gateways(*GATEWAYS)
        backups = shutil.copytree(self.machine("gateways"), self.scratch / "gateways")
        shutil.rmtree(self.machine("gateways"))
        shutil.copytree(backups, self.machine("gateways"))
        for name in GATEWAYS:
            self.machine(f"gateways/{name}/drill").touch()
            self.start_gateway(name)
        eventually(self.readings)
        self.stop_gateways(*GATEWAYS)
        for name in GATEWAYS:
            self.machine(f"gateways/{name}/drill").unlink()
        self.start_restored_gateways()

    def test_gateways_that_are_all_restored_serve_on_the_operators_word(self) -> None:
        self.spread()
        self.restore_gateways_after(lambda: None)
        self.machine("gateways/GW-2/revoked.unsure").unlink()
        eventually(self.readings)
        eventually(lambda: not list(self.machine("gateways").glob("*/revoked.unsure")))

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
