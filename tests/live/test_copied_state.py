"""Neither a state folder nor a copy of one is trusted over the plant."""
import os
import shutil
import subprocess
from pathlib import Path
from unittest import mock

from live_plant import GATEWAYS, eventually
from spread_plant import SpreadTest, takes_calls


class CopiedState(SpreadTest):
    def device_file(self) -> bytes:
        return (self.state / "devices/PT-1.device").read_bytes()

    def run_a_copy(self, is_drill: bool = False) -> tuple[Path, subprocess.Popen[str]]:
        copy = shutil.copytree(self.state, self.scratch / "copy", ignore=shutil.ignore_patterns("*.sock"))
        if is_drill:
            (copy / "drill").touch()
        run = self.start("run", self.plant, "--state", copy)
        eventually(lambda: self.readings("--state", copy))
        return copy, run

    def test_a_renewal_on_a_copy_leaves_the_original_its_keys(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        own = self.device_file()
        copy, rehearsal = self.run_a_copy(is_drill=True)
        self.punctual("renew", "plant-key", "--state", copy)
        self.punctual("renew", "authority", "--state", copy)
        self.finish(rehearsal, interrupt=True)
        self.run_plant()
        eventually(self.readings)
        self.assertEqual(self.device_file(), own)

    def test_a_copy_beside_its_original_renews_once_the_plant_has_moved_there(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        copy, run = self.run_a_copy()
        for what in ("plant-key", "authority"):
            self.assertIn(str(copy / "drill"), self.punctual("renew", what, "--state", copy, status=2))
        left = self.state.rename(self.scratch / "left")
        self.punctual("renew", "plant-key", "--state", copy)
        self.finish(run, interrupt=True)
        left.rename(self.state)
        self.run_plant()
        eventually(self.readings)
        self.assertEqual(self.device_file(), (copy / "devices/PT-1.device").read_bytes())

    def test_a_rehearsal_of_the_upgrade_leaves_the_original_its_keys(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        own = self.device_file()
        # Releases up to 0.3.0 kept no such record.
        shutil.rmtree(self.scratch / "home/punctual/originals", ignore_errors=True)
        (self.state / ".recorded").unlink(missing_ok=True)
        copy, rehearsal = self.run_a_copy()
        self.punctual("renew", "plant-key", "--state", copy)
        self.punctual("renew", "authority", "--state", copy)
        self.finish(rehearsal, interrupt=True)
        shutil.rmtree(copy)
        self.run_plant()
        eventually(self.readings)
        self.assertEqual(self.device_file(), own)

    def test_a_copy_that_reaches_the_plants_own_gateways_renews_them(self) -> None:
        self.spread()
        self.punctual("renew", "hop-key", "--state", shutil.copytree(self.state, self.scratch / "copy"))

    def test_a_renewal_from_such_a_copy_reaches_the_original(self) -> None:
        self.spread()
        own = self.device_file()
        self.punctual("renew", "plant-key", "--force", "--state", shutil.copytree(self.state, self.scratch / "copy"))
        self.stop_gateways(*GATEWAYS)
        self.punctual("provision", self.plant, "--addresses=addresses.toml", "--state=state")
        self.assertNotEqual(self.device_file(), own)

    def test_a_drill_does_not_reach_the_real_plant_even_at_its_addresses(self) -> None:
        self.spread()
        client = self.punctual("credential", "historian").strip()
        copy = shutil.copytree(self.state, self.scratch / "copy")
        (copy / "drill").touch()
        self.punctual("credential", "historian", "--revoke", "--state", copy, status=1)
        self.assertIn("not part of this drill", self.punctual("watch", "--for", "1", "--state", copy, status=3))
        # It has the revoked name, and is at the address of a real one.
        self.stop_gateways("GW-1")
        self.start("gateway", copy / "gateways/GW-1")
        self.punctual("watch", "--for", "5")
        self.assertTrue(self.readings("--access", client))

    def test_a_backup_from_before_a_renewal_issues_a_valid_credential(self) -> None:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library), FAKETIME="-800d", FAKETIME_DONT_FAKE_MONOTONIC="1"):
            self.provision()
        self.spread()
        self.back_up()
        self.punctual("renew", "certificates")
        self.assertTrue(takes_calls("GW-1", self.state / "clients/operator"))
        self.restore()
        self.punctual("credential", "historian")
        self.assertTrue(takes_calls("GW-1", self.state / "clients/historian"))
        self.punctual("provision", self.plant, "--addresses=addresses.toml", "--state=state")
        self.assertTrue(takes_calls("GW-1", self.state / "clients/operator"))
