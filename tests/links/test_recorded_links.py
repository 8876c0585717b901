"""`punctual links` on a record, held against what the scenario did and against the radio model."""
import csv
import json
import shutil
import statistics
from typing import Any

from known_issue import expect_known_issue
from program import SOURCE, ProgramTest
from seed_gates import FIRST_SEED

PILOT = SOURCE / "plants/pilot"


class RecordedLinks(ProgramTest):
    def record(self, events: str = "") -> None:
        (self.scratch / "scenario.toml").write_text("duration_s = 60\nscore = [20, 50]\n" + events)
        self.punctual("sim", PILOT, "scenario.toml", "--record", "record")

    def links(self, *arguments: str) -> list[Any]:
        return [json.loads(line) for line in self.punctual("links", "record", *arguments, "--json").splitlines()]

    def test_the_signals_are_the_radios_and_the_parents_those_that_carry_the_frames(self) -> None:
        self.record()
        model = {(row["from"], row["to"], int(row["channel"])): float(row["rssi_dbm"])
                 for row in csv.DictReader(self.punctual("links", PILOT, "--least-dbm", "-150").splitlines())}
        devices = self.links("--channels", "--at", "40")
        errors = [abs(each["signal_dbm"] - model[link["neighbour"], device["device"], each["channel"]])
                  for device in devices for link in device["links"] for each in link["channels"]
                  if (each["signal_dbm"] or -100) > -88 and not link["neighbour"].startswith("GW")]
        self.assertGreater(len(errors), 1000)
        self.assertLess(statistics.median(errors), 3)

        frames = list(csv.DictReader((self.scratch / "record/links.csv").read_text().splitlines()))
        self.assertLessEqual({(device["device"], device["way"][0]) for device in devices
                              if not device["device"].startswith("RP")}, {(row["from"], row["to"]) for row in frames})
        self.assertEqual({device["way"][-1][:2] for device in devices}, {"GW"})

    def test_links_that_carry_flows_stay_good(self) -> None:
        (self.scratch / "scenario.toml").write_text("duration_s = 660\nscore = [20, 650]\n")
        self.punctual("sim", SOURCE / "examples/instrument/plant", "scenario.toml", "--record", "record")
        states = {device["parent"]["state"] for device in self.links()}
        self.assertEqual(states, {"good"})

    def test_a_dead_devices_links_are_not_good_and_its_return_is_a_join(self) -> None:
        self.record('[[event]]\ntype = "power_off"\nat_s = 30\nfor_s = 10\ndevices = ["PT-1040"]\n')
        [before], [dead], [back] = (self.links("pt-1040", "--at", at) for at in ("29", "39", "60"))
        self.assertEqual((before["parent"]["state"], before["joins"], before["notes"]), ("good", 1, []))
        self.assertEqual(dead["trouble"], "device_silent")
        self.assertNotIn("good", {link["state"] for link in dead["links"]})
        self.assertGreaterEqual(min(link["age_s"] for link in dead["links"]), 9)
        self.assertEqual(back["joins"], 2)
        self.assertRegex(self.punctual("links", "record", "--at", "39"), r"\nPT-1040 .*marked: device silent")
        self.assertRegex(self.punctual("links", "record", "PT-1040"), r"(?s)joined 2 times.*\nchannel +11 +12 ")

    def test_a_device_that_has_lost_links_has_no_good_one_from_before(self) -> None:
        cut: list[Any] = []
        # On about one seed in five, none of these devices loses two links.
        for seed in range(1, 9):
            shutil.rmtree(self.scratch / "record", ignore_errors=True)
            self.record(f'seed = {seed}\n[[event]]\ntype = "obstruct"\nat_s = 25\nloss_db = 17\n'
                        'devices = ["PT-1029", "LT-1044", "TT-1047"]\n')
            cut += [device["links"] for device in self.links("PT-1029", "LT-1044", "TT-1047")
                    if sum(link["state"] == "lost" for link in device["links"]) > 1]
            if len(cut) >= 2:
                break
        self.assertGreaterEqual(len(cut), 2)
        self.assertNotIn("good", {link["state"] for links in cut for link in links if link["age_s"] > 35})

    def signals_around_an_obstacle(self, loss_db: int, radio: str = "", *options: str) -> list[float]:
        """Of a sensor's parent link: before, during and after."""
        plant = self.scratch / "line"
        plant.mkdir()
        (plant / "plant.toml").write_text("[radio]\nshadowing_db = 0\n" + radio)
        (plant / "devices.csv").write_text("device,role,x_m,y_m\nG1,gateway,0,0\nG2,gateway,0,5\n"
                                           "R1,repeater,22,0\nR2,repeater,46,0\nS,sensor,52,0\n")
        (plant / "flows.csv").write_text("flow,device,direction,period_ms,deadline_ms,q\nPT,S,up,1000,500,0.95\n")
        (self.scratch / "scenario.toml").write_text('duration_s = 140\nscore = [20, 130]\n[[event]]\n'
                                                    f'type = "obstruct"\nat_s = 50\nfor_s = 45\nloss_db = {loss_db}\n'
                                                    'devices = ["S"]\n')
        self.punctual("sim", plant, "scenario.toml", "--record", "record", *options)
        links = [self.links("S", "--at", at)[0]["parent"] for at in ("49", "94", "139")]
        self.assertEqual({link["neighbour"] for link in links}, {"R2"})
        return [link["signal_dbm"] for link in links]

    def test_the_signal_of_a_parent_link_follows_an_obstacle_that_comes_and_goes(self) -> None:
        before, during, after = self.signals_around_an_obstacle(14)
        self.assertAlmostEqual(during, before - 14, delta=5)
        self.assertAlmostEqual(after, before, delta=5)

    def test_known_issue_the_signal_of_a_parent_link_follows_a_fall_of_6_db(self) -> None:
        before, during, _ = self.signals_around_an_obstacle(6, "fading_db = 0.5\n", f"--seed={FIRST_SEED}")
        expect_known_issue(before - during, right=lambda fall: 4 <= fall <= 8, at_worst=lambda fall: -1 <= fall < 4)

    def test_interference_shows_on_its_channels(self) -> None:
        [place] = (row for row in csv.DictReader((PILOT / "devices.csv").read_text().splitlines())
                   if row["device"] == "PT-1040")
        self.record(f'[[event]]\ntype = "interference"\nat_s = 20\nx_m = {float(place["x_m"]) + 2}\n'
                    f'y_m = {place["y_m"]}\npower_dbm = -5\nchannels = [12, 13]\non_ms = 0\noff_ms = 0\n')
        [device] = self.links("PT-1040")
        self.assertEqual([each["channel"] for each in device["noise"] if each["dbm"] > -85], [12, 13])
        self.assertLess(device["noise_age_s"], 40)

    def test_recording_changes_nothing(self) -> None:
        plain, recorded = (json.loads(self.punctual("sim", PILOT, "--json", *options))
                           for options in ((), ("--record", "record")))
        self.assertEqual(plain | {"wall_s": 0}, recorded | {"wall_s": 0})

    def test_mistakes_are_named(self) -> None:
        self.record()
        self.assertIn("the record ends at 60 s", self.punctual("links", "record", "--at", "61", status=2))
        self.assertIn('no flow, loop or device "XY"', self.punctual("links", "record", "XY", status=2))
        self.assertIn("radio model", self.punctual("links", "record", "--radios", status=2))
        self.assertIn("plants/none", self.punctual("links", "plants/none", status=2))
        with open(self.scratch / "record/neighbours.csv", "a") as file:
            file.write("PT-1040,1,GW-1,1,100,-70 7\n")
        self.assertRegex(self.punctual("links", "record", status=2), r'neighbours.csv\D+\d+: "-70 7" is not')
        (self.scratch / "record/nodes.csv").unlink()
        self.assertIn("has no survey", self.punctual("links", "record", status=2))
