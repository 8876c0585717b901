"""Gateways that are all restored from backups serve nobody until they have what was revoked since."""
import shutil
from collections.abc import Callable

from live_plant import DEVICES, FLOWS, GATEWAYS, eventually
from spread_plant import SpreadTest


class AllGatewaysRestored(SpreadTest):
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
        self.assertTrue(self.is_turned_away("from a backup", "--access", client))
        self.stop_gateways(*GATEWAYS)
        self.start_restored_gateways()
        self.assertTrue(self.is_turned_away("from a backup", "--access", client))
        self.punctual("renew")
        eventually(self.readings)
        self.assertTrue(self.is_turned_away("has been revoked", "--access", client))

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

    def write_lists(self, without: str) -> None:
        for name, rows in (("devices.csv", DEVICES), ("flows.csv", FLOWS)):
            (self.plant / name).write_text("\n".join(row for row in rows.splitlines() if without not in row))

    def provision_without_a_sensor(self) -> None:
        self.write_lists(without="PT-2")
        self.punctual("provision", self.plant, "--addresses=addresses.toml", "--state=state")

    def heard(self) -> set[str]:
        eventually(self.readings)
        return {line["flow"] for line in self.attempt("watch", "--for", "10") if line["event"] == "reading"}

    def test_gateways_that_are_all_restored_get_no_lists_that_were_never_in_force(self) -> None:
        self.spread()
        self.restore_gateways_after(self.provision_without_a_sensor)
        for command in ["renew"], ["credential", "historian", "--revoke"]:
            self.assertIn("never seen in force", self.punctual(*command, status=2))
        self.assertTrue(self.is_turned_away("from a backup"))
        self.machine("gateways/GW-2/revoked.unsure").unlink()
        self.assertEqual(self.heard(), {"PT-1.PV", "PT-2.PV", "PT-3.PV"})

    def test_apply_settles_which_lists_gateways_that_are_all_restored_get(self) -> None:
        self.spread()
        self.restore_gateways_after(self.provision_without_a_sensor)
        self.write_lists(without="PT-3")
        self.assertIn("- flow PT-3.PV", self.attempt("apply", self.plant, "--watch", "6")[0]["differences"])
        self.punctual("renew")
        self.copy("devices")  # A device that has been off the lists has a new key.
        eventually(lambda: self.heard() == {"PT-1.PV", "PT-2.PV"})

    def test_gateways_that_are_all_restored_still_wait_after_a_drill(self) -> None:
        self.spread()
        self.stop_gateways(*GATEWAYS)
        backups = shutil.copytree(self.machine("gateways"), self.scratch / "gateways")
        shutil.rmtree(self.machine("gateways"))
        shutil.copytree(backups, self.machine("gateways"))
        for name in GATEWAYS:
            self.machine(f"gateways/{name}/drill").touch()
            self.start_gateway(name)
        # The real plant's air, devices and clients would have nothing to do with them.
        client = self.copy("clients/operator")
        (client / "drill").touch()
        air = shutil.copytree(self.state / "air", self.scratch / "air")
        devices = shutil.copytree(self.state / "devices", self.scratch / "devices")
        self.finish(self.air, interrupt=True)
        for folder in air, devices:
            (folder / "drill").touch()
        self.start("air", self.plant, "--folder", air)
        self.start("devices", devices)
        eventually(lambda: self.readings("--access", client))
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
