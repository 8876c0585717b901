"""A backup is restored after the plant has changed, or by a restore that is killed."""
import os
import random
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from live_plant import DEVICES, FLOWS, GATEWAYS, ServingTest, eventually
from spread_plant import SpreadTest


class AfterChanges(ServingTest):
    def serials(self) -> set[int]:
        return {row["serial"] for row in self.attempt("history", "PT-1.PV")}

    def back_up(self) -> subprocess.Popen[str]:
        run = self.run_plant()
        self.saved = eventually(self.serials)
        self.punctual("backup", "saved")
        return run

    def expect_saved_rows(self, plant: Path) -> None:
        self.start("run", plant, "--state", self.state)
        eventually(lambda: self.saved <= self.serials())
        eventually(lambda: self.start("send", "PV-1.OUT", "1").wait() == 0)

    def lose_disks(self) -> None:
        for disk in self.state.glob("gateways/*/disk"):
            shutil.rmtree(disk)

    def replace_every_gateway(self, lose: Callable[[], None]) -> None:
        run = self.back_up()
        devices = self.plant / "devices.csv"
        for name in GATEWAYS:
            devices.write_text(devices.read_text().replace(f"{name},", f"{name}B,"))
            self.punctual("apply", self.plant, "--watch", "6")
        self.finish(run, interrupt=True)
        lose()
        self.assertIn("lacks GW-1, GW-2, GW-3",
                      self.punctual("restore", "saved", self.plant, "--state", self.state, status=2))
        self.punctual("restore", "saved", "former", "--state", self.state)
        self.expect_saved_rows(self.scratch / "former")
        self.punctual("history", "PT-1.PV", status=1)

    def test_replaced_gateways_stores_come_back_into_the_state_folder(self) -> None:
        self.replace_every_gateway(self.lose_disks)

    def test_replaced_gateways_stores_come_back_into_a_new_state_folder(self) -> None:
        self.replace_every_gateway(lambda: shutil.rmtree(self.state))

    def test_a_backup_from_before_two_gateways_were_added_is_restored(self) -> None:
        run = self.back_up()
        for rows in "GW-4,gateway,9,9\n", "GW-4,gateway,9,9\nGW-5,gateway,2,9\n":
            (self.plant / "devices.csv").write_text(DEVICES + rows)
            self.punctual("apply", self.plant, "--watch", "6")
        self.punctual("restore", "saved", "rehearsal", "--drill", "--state", "drill")
        self.finish(run, interrupt=True)
        shutil.rmtree(self.state)
        self.punctual("restore", "saved", "former", "--state", self.state)
        self.expect_saved_rows(self.scratch / "former")

    def test_rows_revocations_and_valves_outlast_a_random_history(self) -> None:
        seed = int(os.environ.get("PUNCTUAL_SEED", 1))
        dice = random.Random(seed)
        run = self.back_up()
        revoked = []

        def edit(file: str, change: Callable[[str], str]) -> None:
            (self.plant / file).write_text(change((self.plant / file).read_text()))
            self.punctual("apply", self.plant, "--watch", "6")

        def revoke(step: int) -> None:
            folder = self.punctual("credential", f"client-{step}").strip()
            revoked.append(shutil.copytree(folder, self.scratch / f"client-{step}"))
            self.punctual("credential", f"client-{step}", "--revoke")

        deeds: list[Callable[[int], object]] = [
            revoke,
            lambda step: self.punctual("renew", dice.choice(["hop-key", "plant-key", "certificates"])),
            lambda step: edit("flows.csv", lambda rows: rows + f"PT-2.X{step},PT-2,up,1000,900,0.9\n"),
            lambda step: edit("devices.csv", lambda rows: rows + f"GX-{step},gateway,{step + 1},9\n"),
            lambda step: edit("devices.csv", lambda rows: rows.replace("GW-", "GY-", 1)),
        ]
        for step in range(4):
            dice.choice(deeds)(step)
        self.finish(run, interrupt=True)
        if dice.random() < 0.5:
            self.lose_disks()
        else:
            shutil.rmtree(self.state)
        plant = dice.choice([self.plant, self.scratch / "former"])
        if self.start("restore", self.scratch / "saved", plant, "--state", self.state).wait() != 0:
            self.assertNotIn("GW-2", (plant / "devices.csv").read_text(), f"seed {seed}")
            plant = self.scratch / "former"
            self.punctual("restore", "saved", plant, "--state", self.state)
        self.expect_saved_rows(plant)
        for client in revoked:
            shutil.copy(self.state / "addresses.toml", client)
            self.assertIn("has been revoked", self.punctual("watch", "--access", client, status=3), f"seed {seed}")

    def test_a_restore_names_the_devices_whose_flows_it_has_numbered(self) -> None:
        self.finish(self.back_up(), interrupt=True)
        shutil.rmtree(self.state)
        (self.plant / "flows.csv").write_text(FLOWS + "PV-1.BYPASS,PV-1,down,250,500,0.9\n")
        said = self.punctual("restore", "saved", self.plant, "--state", self.state)
        self.assertIn("PV-1.device", said)
        self.assertNotIn("PT-1.device", said)

    def test_a_renewal_of_certificates_outlasts_a_restore(self) -> None:
        run = self.back_up()
        self.punctual("renew", "certificates", "--days", "1000")
        self.finish(run, interrupt=True)
        shutil.rmtree(self.state)
        self.punctual("restore", "saved", self.plant, "--state", self.state)
        for name in GATEWAYS:
            self.call("openssl", "x509", "-checkend", str(999 * 86400), "-in",
                      self.state / f"gateways/{name}/credential.pem")

    def test_a_restore_that_is_killed_starts_nothing_and_can_be_run_again(self) -> None:
        self.finish(self.back_up(), interrupt=True)
        restore = "restore", self.scratch / "saved", self.plant, "--state", self.state
        original = next((self.scratch / "home/punctual/originals").iterdir())
        for lose, record in (self.lose_disks, self.state / "origin.txt"), (lambda: shutil.rmtree(self.state), original):
            lose()
            # Opening this record then blocks, which holds the restore up once it has copied the stores.
            record.unlink()
            os.mkfifo(record)
            killed = self.start(*restore)
            eventually(lambda: (self.state / "gateways/GW-3/disk/store.sqlite").exists())
            killed.kill()
            killed.wait()
            record.unlink()
            self.assertIn("has not finished", self.punctual("run", self.plant, "--state", self.state, status=2))
            self.punctual(*restore)
        self.expect_saved_rows(self.plant)

    def test_a_finished_restore_can_be_run_again_with_the_same_backup_only(self) -> None:
        run = self.back_up()
        time.sleep(1)  # Backups are dated to the second.
        self.punctual("backup", "later")
        self.finish(run, interrupt=True)
        shutil.rmtree(self.state)
        into = self.plant, "--state", self.state
        for _ in range(2):
            self.punctual("restore", "later", *into)
        self.assertIn("may have later history", self.punctual("restore", "saved", *into, status=2))
        self.lose_disks()
        for _ in range(2):
            self.punctual("restore", "later", *into)
        self.expect_saved_rows(self.plant)


class LeftStores(SpreadTest):
    def restore_and_deploy(self) -> None:
        self.spread()
        self.punctual("backup", "saved")
        self.stop_gateways(*GATEWAYS)
        shutil.rmtree(self.machine("gateways"))
        self.punctual("restore", "saved", self.plant, "--state", self.state)
        shutil.copytree(self.state / "gateways", self.machine("gateways"))
        for name in GATEWAYS:
            self.start_gateway(name)
        eventually(self.readings)

    def test_a_restored_store_does_not_pass_for_that_of_a_gateway_that_is_off(self) -> None:
        self.restore_and_deploy()
        self.stop_gateways(*GATEWAYS)
        self.assertIn("lacks the store of GW-3", self.punctual("backup", "later", status=1))

    def test_nor_does_the_store_of_a_run_before_the_plant_was_deployed(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        self.provision()
        self.assertIn("lacks the store of GW-3", self.punctual("backup", "saved", status=1))
        self.finish(self.run_plant(), interrupt=True)
        self.punctual("backup", "later")

    def test_a_new_machine_gets_no_store_of_an_earlier_restore(self) -> None:
        self.restore_and_deploy()
        self.stop_gateways("GW-1")
        self.punctual("provision", self.plant, "--addresses", "addresses.toml", "--state", self.state)
        self.assertFalse({"disk", "restored"} & {path.name for path in (self.state / "gateways/GW-1").iterdir()})

    def test_nor_of_a_run_before_the_plant_was_deployed(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        self.spread()
        self.stop_gateways("GW-1")
        self.punctual("provision", self.plant, "--addresses", "addresses.toml", "--state", self.state)
        self.assertFalse(list(self.state.glob("gateways/*/disk")))

    def test_a_gateway_that_has_yet_to_start_keeps_its_restored_store_if_another_had_none(self) -> None:
        self.spread()
        self.stop_gateways("GW-1")
        self.punctual("backup", "saved", status=1)
        self.stop_gateways("GW-2", "GW-3")
        shutil.rmtree(self.machine("gateways"))
        self.punctual("restore", "saved", self.plant, "--state", self.state)
        shutil.copytree(self.state / "gateways", self.machine("gateways"))
        for name in "GW-1", "GW-2":
            self.start_gateway(name)

        def has_set_aside() -> bool:
            self.punctual("provision", self.plant, "--addresses", "addresses.toml", "--state", self.state)
            return not (self.state / "gateways/GW-2/disk").exists()

        eventually(has_set_aside)
        self.assertTrue((self.state / "gateways/GW-3/disk/store.sqlite").exists())

    def test_the_stores_of_such_a_run_are_not_taken_for_whole_after_a_recovery(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        self.provision("--recover")
        self.run_plant()
        self.assertIn("put back", self.punctual("history", "PT-1.PV", status=1))

    def test_a_recovery_founds_no_plant(self) -> None:
        addresses = "--addresses", self.write_addresses()
        self.assertIn("holds no plant", self.punctual("provision", self.plant, *addresses, "--recover", status=2))
