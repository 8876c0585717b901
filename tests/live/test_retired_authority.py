"""A retired authority stays retired, and `renew` says no more than the gateways have done."""
import os
import re
import shutil
from datetime import UTC, datetime
from pathlib import Path
from unittest import mock

from live_plant import GATEWAYS, eventually
from spread_plant import SpreadTest, takes_calls

AUTHORITY = "renew", "authority"
BRIEFLY = "--watch", "1"


class RetiredAuthority(SpreadTest):
    def confirmed_commands(self) -> list[datetime]:
        return [datetime.fromisoformat(row["time"]) for row in self.attempt("history", "PV-1.OUT", "--from", "5m")
                if "confirmed" in row.values()]

    def test_force_goes_on_without_a_gateway_which_learns_of_it_when_it_is_back(self) -> None:
        self.spread()
        old = self.copy("clients/operator")
        self.stop_gateways("GW-1")
        self.punctual(*AUTHORITY, *BRIEFLY, status=1)
        self.copy_credentials("air", "devices", "GW-1")
        self.assertIn("their files: GW-1.", self.punctual(*AUTHORITY, "--force", "--watch", "10"))
        self.start_gateway("GW-1")
        eventually(self.machine("gateways/GW-1/oldest.authority-1").exists)
        self.assertFalse(takes_calls("GW-1", old))
        self.assertTrue(takes_calls("GW-1", self.state / "clients/operator"))
        eventually(self.readings)
        # As in a backup from between the writing of the authority and that of the operator's credential.
        shutil.copy(old / "credential.pem", self.state / "clients/operator")
        eventually(self.readings)
        self.assertTrue(takes_calls("GW-1", self.state / "clients/operator"))

    def test_a_backup_from_within_the_renewal_does_not_bring_it_back(self) -> None:
        self.spread()
        old = self.copy("clients/operator")
        self.punctual(*AUTHORITY, *BRIEFLY, status=1)
        self.back_up()
        self.copy_credentials("air", "devices")
        self.punctual(*AUTHORITY)
        self.restore(on_another_machine=True)
        self.punctual("renew", "certificates")
        self.assertEqual([name for name in GATEWAYS if takes_calls(name, old)], [])

        self.stop_gateways(*GATEWAYS)
        self.restore(on_another_machine=True)
        self.copy("gateways/GW-1")
        self.start_gateway("GW-1")
        eventually(lambda: "GW-1 says" in self.punctual("history", status=3))
        self.assertFalse(takes_calls("GW-1", old))

    def test_one_that_an_earlier_release_has_retired_stays_so(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        self.back_up()
        run = self.run_plant()
        self.punctual(*AUTHORITY)
        self.finish(run, interrupt=True)
        # Releases up to 0.3.0 kept no record of it.
        for record in list(self.scratch.rglob("oldest.authority-*")):
            record.unlink()
        self.finish(self.run_plant(), interrupt=True)
        self.restore()
        self.assertIn("has been retired", self.punctual("provision", self.plant, "--addresses", self.write_addresses(),
                                                        "--state", self.state, status=2))

    def test_a_backup_from_before_an_unfinished_renewal_begins_a_later_one(self) -> None:
        self.spread()
        self.back_up()
        self.punctual(*AUTHORITY, *BRIEFLY, status=1)
        self.copy_credentials("air", "devices", *GATEWAYS)
        self.restore()
        eventually(lambda: takes_calls("GW-1", self.state / "clients/operator"))
        self.assertIn("air", self.punctual(*AUTHORITY, "--watch", "5", status=1))
        self.copy_credentials("air", "devices")
        self.punctual(*AUTHORITY)
        eventually(self.readings)

        self.stop_gateways(*GATEWAYS)
        self.restore()
        self.assertIn("has been retired", self.punctual("gateway", self.copy("gateways/GW-1"), status=2))
        self.assertIn("has been retired", self.punctual("run", self.plant, "--state", self.state, status=2))

    def test_after_a_theft_it_is_unfinished_until_the_files_are_copied_and_then_resumes(self) -> None:
        self.spread()
        self.punctual(*AUTHORITY, "--stolen", *BRIEFLY, status=1)
        self.back_up()
        standing = self.complaint()
        self.assertIn("No answer from GW-1, GW-2, GW-3", standing)
        self.assertIn("--stolen` is unfinished", standing)
        self.copy_credentials("air", "devices", "GW-1", "GW-2")
        eventually(self.readings)
        self.assertIn("in use at GW-3.", self.punctual(*AUTHORITY, "--stolen", "--watch", "5", status=1))
        self.assertIn("stolen authority", self.punctual("renew", "plant-key", status=1))
        self.copy_credentials("GW-3")
        client = self.copy("clients/operator")
        self.punctual(*AUTHORITY, "--stolen")
        eventually(lambda: self.readings("--access", client))

        self.restore(on_another_machine=True)
        self.punctual(*AUTHORITY, "--stolen", "--watch", "3", status=1)

    def test_a_machine_that_has_lost_its_date_changes_nothing(self) -> None:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library), FAKETIME="+1000d", FAKETIME_DONT_FAKE_MONOTONIC="1"):
            self.provision()
            self.start("gateway", self.copy("gateways/GW-1"))
        eventually(lambda: "certificate has expired" in self.complaint())
        before = {file: file.read_bytes() for file in self.state.rglob("*.pem")}
        for what in ["authority"], ["authority", "--stolen"], ["certificates"]:
            self.assertIn("set the date", self.punctual("renew", *what, *BRIEFLY, status=2))
        self.assertEqual({file: file.read_bytes() for file in before}, before)

    def test_a_connected_holder_of_a_stolen_authority_moves_nothing_after_the_success_and_learns_why(self) -> None:
        self.run_plant()
        with mock.patch.dict(os.environ, PUNCTUAL_ACCESS=str(self.copy("clients/operator"))):
            thief = self.start_controller()
        eventually(self.confirmed_commands)
        self.punctual(*AUTHORITY, "--stolen")
        success = datetime.now(UTC)
        assert thief.stdout
        self.assertIn("retired authority", next(line for line in thief.stdout if "turn this controller away" in line))
        self.assertLess(max(eventually(self.confirmed_commands)), success)

    def test_a_revoked_client_that_keeps_calling_holds_nothing_up(self) -> None:
        self.run_plant()
        self.punctual("credential", "historian")
        client = self.copy("clients/historian")
        for watch in [self.start("watch", "--access", client) for _ in range(6)]:
            assert watch.stdout
            watch.stdout.readline()
        self.punctual("credential", "historian", "--revoke")
        self.punctual(*AUTHORITY, "--watch", "20")

    def test_a_removed_gateway_that_keeps_calling_holds_nothing_up(self) -> None:
        self.spread()
        devices = self.plant / "devices.csv"
        devices.write_text("".join(row for row in devices.read_text().splitlines(True) if "GW-3" not in row))
        self.punctual("apply", self.plant, "--watch", "6")
        self.assertNotIn("GW-3", self.punctual(*AUTHORITY, "--watch", "5", status=1))
        self.copy_credentials("air", "devices")
        self.punctual(*AUTHORITY, "--watch", "20")

    def test_the_operator_does_without_an_authority_that_is_damaged(self) -> None:
        self.run_plant()
        (self.state / "authority.pem").write_text("damaged")
        self.punctual("watch", "--for", "1")

    def test_a_devices_host_that_has_not_got_its_certificate_is_named(self) -> None:
        self.spread()
        self.punctual("renew", "certificates", "--days", "100")
        self.copy_credentials("devices")
        self.punctual("renew", "certificates")
        eventually(lambda: re.search(r"devices: .*still uses one until .* \(due\)", self.complaint()))
