"""A command acts on the plant that was meant, and starts no twin of one that runs."""
import os
import shutil
from pathlib import Path
from unittest import mock

from live_complex import AREAS, ComplexTest
from live_plant import LiveTest, eventually
from spread_plant import SpreadTest


class Twins(SpreadTest):
    def test_run_refuses_a_plant_that_answers_elsewhere(self) -> None:
        self.spread()
        addresses = (self.state / "addresses.toml").read_text()
        self.assertIn("answers at", self.punctual("run", self.plant, "--state", self.state, status=2))
        self.assertEqual((self.state / "addresses.toml").read_text(), addresses)

    def test_run_of_a_complex_leaves_such_an_area_alone(self) -> None:
        self.spread()
        for folder, area in ("estuary", "../plant"), ("states", "../state"):
            (self.scratch / folder).mkdir()
            (self.scratch / folder / "complex.toml").write_text(f'[areas]\nnorth = "{area}"\n')
        self.finish(self.start("run", self.scratch / "estuary", "--state", self.scratch / "states"))
        self.assertFalse((self.state / "gateways/GW-1/disk").exists())

    def test_run_takes_no_gateway_from_another_machine_unasked(self) -> None:
        self.finish(self.run_plant(), interrupt=True)
        # Another loopback address stands for that machine.
        addresses = self.scratch / self.write_addresses()
        addresses.write_text(addresses.read_text().replace('GW-2 = "127.0.0.1', 'GW-2 = "127.0.0.2'))
        self.punctual("provision", self.plant, "--addresses", addresses, "--state", self.state)
        self.assertIn("GW-2 was provisioned for", self.punctual("run", self.plant, "--state", self.state, status=2))


class Drills(LiveTest):
    def setUp(self) -> None:
        super().setUp()
        run = self.start("run", self.plant)
        eventually(self.readings)
        self.client = Path(self.punctual("credential", "dcs", "--command").strip())
        self.finish(run, interrupt=True)
        self.state = self.client.parent.parent

    def test_a_drill_is_found_only_by_its_name(self) -> None:
        self.punctual("backup", self.plant, "saved")
        self.punctual("restore", "saved", "rehearsal", "--drill")
        self.start("run", self.scratch / "rehearsal")
        eventually(lambda: self.readings(self.scratch / "rehearsal"))
        self.assertIn("no such plant is running", self.punctual("credential", "dcs", "--revoke", status=2))
        self.assertIn("not in the real plant", self.punctual("credential", "rehearsal", "dcs", "--revoke"))
        self.punctual("backup", "rehearsal", "saved-drill")
        self.assertIn("backup of a drill", self.punctual("restore", "saved-drill", "again", status=2))
        self.punctual("restore", "saved-drill", "again", "--drill")
        self.start("run", self.plant)
        eventually(self.readings)
        self.assertIn("a drill is running too", self.punctual("send", "PV-1.OUT", "1", status=2))
        self.punctual("backup", "nightly")

    def copy_by_hand(self) -> Path:
        copy = Path(shutil.copytree(self.state, self.scratch / "copy", ignore=shutil.ignore_patterns("*.sock")))
        (copy / "drill").touch()
        return copy

    def test_a_real_client_gets_nothing_from_a_drill_at_the_real_addresses(self) -> None:
        copy = self.copy_by_hand()
        self.start("run", self.plant, "--state", copy, "--addresses", self.state / "addresses.toml")
        eventually(lambda: self.readings("--state", copy))
        self.assertIn("it is a drill", self.punctual("send", "--access", self.client, "PV-1.OUT", "1", status=3))
        with mock.patch.dict(os.environ, PUNCTUAL_ACCESS=str(self.client)):
            self.assertIn("other gateways", self.punctual("send", "--state", copy, "PV-1.OUT", "1", status=2))

    def test_a_drill_leaves_the_real_plant_its_ports(self) -> None:
        copy = self.copy_by_hand()
        self.start("run", self.plant, "--state", copy)
        eventually(lambda: self.readings("--state", copy))
        self.assertNotEqual((copy / "addresses.toml").read_text(), (self.state / "addresses.toml").read_text())
        self.start("run", self.plant)
        eventually(lambda: self.readings("--access", self.client))


class Areas(ComplexTest):
    def test_a_revocation_that_names_no_plant_is_not_made_in_one_area_of_several(self) -> None:
        run = self.run_areas()
        folder = self.punctual("credential", self.complex, "dcs", "--command").strip()
        self.finish(run, interrupt=True)
        self.run_areas("--without", "south:", "east:", until_heard=("north",))
        self.assertIn("is not running: name", self.punctual("credential", "dcs", "--revoke", status=2))
        with mock.patch.dict(os.environ, PUNCTUAL_ACCESS=folder):
            self.assertIn("name the complex", self.punctual("credential", "dcs", "--revoke", status=2))

    def test_an_area_that_has_never_run_keeps_no_reader_from_the_others(self) -> None:
        self.run_areas("--without", "east:", until_heard=("north",))
        self.assertTrue(self.readings(self.complex, "LT-9.PV"))
        eventually(lambda: self.attempt("history", self.complex, "LT-9.PV"))
        self.assertIn("east", self.punctual("history", self.complex, status=1))
        self.assertIn("no such plant", self.punctual("history", self.complex, "east:", status=2))

    def test_run_starts_the_areas_that_a_killed_run_is_still_stopping(self) -> None:
        killed = self.run_areas()
        killed.kill()
        killed.wait()
        self.assertIsNone(self.run_areas().poll())


class ProvisionedAreas(ComplexTest):
    def setUp(self) -> None:
        super().setUp()
        self.states = self.scratch / "states"
        self.state = "--state", self.states
        (self.scratch / "addresses").mkdir()
        for area in AREAS:
            (self.scratch / self.write_addresses()).rename(self.scratch / f"addresses/{area}.toml")
        self.punctual("provision", self.complex, "--addresses", "addresses", *self.state)

    def leave_out_east(self, folder: Path) -> None:
        (folder / "complex.toml").write_text('[areas]\nnorth = "north"\nsouth = "south"\n')

    def test_a_revocation_reaches_an_area_that_was_added_or_says_that_it_has_not(self) -> None:
        self.run_areas("--addresses", self.scratch / "addresses", *self.state, until_heard=())
        eventually(lambda: {line["area"] for line in self.readings(*self.state)} == set(AREAS))
        older = Path(self.punctual("credential", self.complex, "room", *self.state).strip())
        self.leave_out_east(older)
        self.leave_out_east(self.states)
        self.assertIn("Not revoked in east", self.punctual("credential", "room", "--revoke", *self.state, status=1))
        self.punctual("credential", self.complex, "dcs", *self.state)
        with mock.patch.dict(os.environ, PUNCTUAL_ACCESS=str(older), PUNCTUAL_STATE=str(self.states)):
            self.assertEqual(self.punctual("credential", "dcs", "--revoke").count("Revoked."), len(AREAS))

    def test_a_client_is_not_issued_again_with_another_end(self) -> None:
        issue = "credential", self.complex, "vendor", *self.state, "--until"
        self.punctual(*issue, "30d")
        refusal = self.punctual(*issue, "1h", status=2)
        self.punctual(*issue, refusal.partition("give --until ")[2].partition(".")[0])

    def test_a_clients_folder_lists_a_renamed_area_once(self) -> None:
        self.punctual("credential", self.complex, "room", *self.state)
        for file in self.complex / "complex.toml", self.states / "complex.toml":
            file.write_text(file.read_text().replace("east =", "quay =").replace('"east" =', "quay ="))
        folder = Path(self.punctual("credential", self.complex, "room", *self.state).strip())
        self.assertNotIn("east", (folder / "complex.toml").read_text())

    def test_a_backup_needs_no_name_of_the_complex(self) -> None:
        self.punctual("backup", "saved", *self.state, status=1)
        self.assertEqual({file.parent.name for file in self.scratch.glob("saved/*/backup.json")}, set(AREAS))
