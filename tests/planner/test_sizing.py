"""Headroom, losses and fixes, as `punctual plan` gives them, held against `punctual sim`."""
import csv
import json
import math
import os
import pty
import subprocess
import tomllib
from pathlib import Path
from typing import Any

from program import SOURCE, ProgramTest

PILOT = SOURCE / "plants/pilot"
GATEWAYS = ["GW-1,gateway,0,0", "GW-2,gateway,8,0", "GW-3,gateway,4,6"]


class SizingTest(ProgramTest):
    def plant(self, devices: list[str], flows: list[str], radio: str = "") -> Path:
        plant = self.scratch / "plant"
        plant.mkdir()
        (plant / "plant.toml").write_text(f'# Ours.\nname = "small"\n[radio]\n{radio}\n')
        (plant / "devices.csv").write_text("\n".join(["device,role,x_m,y_m", *devices]))
        header = "flow,device,direction,period_ms,min_period_ms,deadline_ms,q,loop"
        (plant / "flows.csv").write_text("\n".join([header, *flows]))
        return plant

    def crowd(self, sensors: int) -> Path:
        """Sensors around two gateways of one radio each, which can't carry them all at 20 ms."""
        return self.plant(GATEWAYS[:2] + [f"S{i},sensor,{4 + 12 * math.cos(i):.1f},{12 * math.sin(i):.1f}"
                                          for i in range(sensors)],
                          [f"S{i}.PV,S{i},up,1000,20,200,0.9," for i in range(sensors)], "gateway_radios = 1")

    def alarm(self, sensors: int) -> Path:
        file = self.scratch / "alarm.toml"
        flows = json.dumps([f"S{i}.PV" for i in range(sensors)])
        file.write_text(f'duration_s = 78\nscore = [60, 75]\n[[event]]\ntype = "alarm"\nat_s = 60\nperiod_ms = 20\n'
                        f"flows = {flows}\n")
        return file

    def plan(self, *arguments: str | Path) -> Any:
        return json.loads(self.punctual("plan", *arguments, "--json", "--jobs", "2"))

    def sim(self, *arguments: str | Path) -> Any:
        return json.loads(self.punctual("sim", *arguments, "--json"))

    def test_an_alarm_well_below_the_largest_is_carried_and_one_well_above_is_not(self) -> None:
        plant = self.crowd(80)
        room = self.plan(plant, self.alarm(80))["headroom"]
        largest, too_large = room["largest_alarm"]["sensors"], room["too_large"]["sensors"]
        self.assertTrue(1 < largest < too_large <= room["can_burst"] == 80, room)
        self.assertLess(room["gateways"][0]["headroom"], 0)
        self.assertAlmostEqual(sum(gateway["load"] for gateway in room["gateways"]), 4000, delta=10)
        self.assertGreaterEqual(self.sim(plant, self.alarm(largest // 2))["promised_share"], 0.97)
        self.assertLess(self.sim(plant, self.alarm(min(80, 2 * too_large)))["promised_share"], 0.97)
        self.assertGreater(sum(gateway["headroom"] for gateway in self.plan(plant)["headroom"]["gateways"]), 0)
        self.assertNotIn("headroom", self.plan(plant, "--no-headroom"))

    def test_the_answer_does_not_depend_on_the_number_of_jobs(self) -> None:
        one, three = (self.punctual("plan", PILOT, "--jobs", jobs) for jobs in "13")
        self.assertEqual(one, three)
        self.assertRegex(one, r"GW-1 .* or more\n(.*\n)*Largest alarm: 34 of the 34 ")

    def test_the_only_repeater_of_a_loop_is_the_busiest_relay_and_the_dearest_loss(self) -> None:
        plant = self.plant([*GATEWAYS, "RP,repeater,-28,0", "FAR,sensor,-56,0", "NEAR,sensor,12,3"],
                           ["FAR.PV,FAR,up,250,250,500,0.9,L-FAR", "NEAR.PV,NEAR,up,250,250,500,0.9,L-NEAR"],
                           "shadowing_db = 0\nchannel_spread_db = 0\nfading_db = 0\nreceiver_spread_db = 0")
        [relay] = self.plan(plant)["headroom"]["relays"]
        self.assertEqual((relay["device"], relay["load"]), ("RP", 4))
        # Four short frames in and four out each second, and a little upkeep.
        self.assertTrue(0.005 < relay["on_air"] < 0.05, relay)
        losses = self.plan(plant, "--any-one-loss")["losses"]
        self.assertEqual([(loss["device"], loss["loops_lost"]) for loss in losses[:1]], [("RP", ["L-FAR"])])
        self.assertEqual({loss["device"] for loss in losses[1:]}, {"GW-1", "GW-2", "GW-3"})
        self.assertFalse(any("L-NEAR" in loss["loops_lost"] for loss in losses))
        self.assertRegex(self.punctual("plan", plant, "--any-one-loss"), r"Without repeater RP.*\n.*lost.*: L-FAR\n")

    def test_a_relay_does_not_carry_a_load_that_loses_a_loop(self) -> None:
        sensors = range(48)
        plant = self.plant(["G1,gateway,0,0", "G2,gateway,0,4", "G3,gateway,0,-4", "R,repeater,32,0", "V,actuator,62,0",
                            *(f"S{i},sensor,{60 + i % 4},{i // 4 - 2}" for i in sensors)], [], "shadowing_db = 0")
        (plant / "flows.csv").write_text(
            "flow,device,direction,period_ms,min_period_ms,deadline_ms,q,priority,loop\n"
            "V.OUT,V,down,250,250,60,0.99,2,L\n" + "".join(f"S{i}.PV,S{i},up,1000,50,500,0.9,1,\n" for i in sensors))
        alarm = self.scratch / "alarm.toml"
        losses = 0
        for seed in 1, 2, 3:
            alarm.write_text(f'duration_s = 120\nseed = {seed}\nscore = [60, 115]\n[[event]]\ntype = "alarm"\n'
                             f'at_s = 60\nperiod_ms = 50\nflows = {json.dumps([f"S{i}.PV" for i in sensors])}\n')
            room = self.plan(plant, alarm)["headroom"]
            if room["too_large"] and room["too_large"]["loops_lost"]:
                losses += 1
                self.assertLess(room["relay_carried"], room["too_large"]["messages_per_s"])
        self.assertGreater(losses, 0)

    def test_a_loss_is_watched_as_the_simulator_would_play_it_whatever_the_jobs(self) -> None:
        one, three = (self.punctual("plan", PILOT, "--any-one-loss", "--json", "--jobs", jobs) for jobs in "13")
        self.assertEqual(one, three)
        [loss] = [loss for loss in json.loads(one)["losses"] if loss["device"] == "GW-1"]
        scenario = self.scratch / "loss.toml"
        scenario.write_text('duration_s = 98\nscore = [65, 70]\n[[event]]\ntype = "power_off"\nat_s = 65\n'
                            'devices = ["GW-1"]\n')
        share = self.sim(PILOT, scenario)["promised_share"]
        self.assertLess(share, 0.99)
        self.assertAlmostEqual(loss["promised_share"], share, delta=0.02)

    def test_a_loop_that_holds_at_first_after_a_loss_is_listed_if_it_falls_later(self) -> None:
        plant = self.plant(["GW-1,gateway,18,27", "GW-2,gateway,25,24", "GW-3,gateway,2,8", "RP-00,repeater,-22,28",
                            "RP-01,repeater,-62,29", "RP-02,repeater,-102,31", "T00,sensor,-147,35",
                            "V00,actuator,-143,34", "T01,sensor,-141,28", "V01,actuator,-144,27"], [], "site_seed = 1")
        (plant / "flows.csv").write_text(
            "flow,device,direction,period_ms,min_period_ms,deadline_ms,q,priority,loop\n"
            "T00.PV,T00,up,250,50,120,0.95,1,L00\nV00.OUT,V00,down,250,250,60,0.95,0,L00\n"
            "T01.PV,T01,up,1000,1000,4000,0.9,1,L01\nV01.OUT,V01,down,1000,1000,2000,0.9,0,L01\n")
        plan = self.plan(plant, "--any-one-loss")
        relays = [loss for loss in plan["losses"] if loss["device"].startswith("RP")]
        self.assertTrue(relays)
        for loss in relays:
            (self.scratch / "loss.toml").write_text(
                f'duration_s = 98\n[[event]]\ntype = "power_off"\nat_s = 65\ndevices = ["{loss["device"]}"]\n')
            self.sim(plant, "loss.toml", "--record", "record")
            rows = csv.DictReader((self.scratch / "record/status.csv").read_text().splitlines())
            states = {row["flow"]: row["state"] for row in rows if int(row["t_us"]) < 95e6}
            lost = {"L" + flow[1:3] for flow, state in states.items() if state != "admitted"}
            self.assertEqual(set(loss["loops_lost"]), lost - set(plan["intact"]["loops_lost"]), loss["device"])

    def test_saved_limits_are_the_plans_own_and_a_mistake_in_them_is_named(self) -> None:
        plant = self.crowd(80)
        room = self.plan(plant, "--save")["headroom"]
        file = plant / "headroom.toml"
        saved = tomllib.loads(file.read_text())
        self.assertEqual({each["name"]: (each["carried"], each.get("failed")) for each in saved["gateway"]},
                         {each["gateway"]: (each["carried"], each["failed"]) for each in room["gateways"]})
        self.assertEqual(saved["largest_alarm"], room["largest_alarm"]["sensors"])
        self.assertIn("--save keeps", self.punctual("plan", plant, "--save", "--no-headroom", status=2))
        file.write_text(file.read_text().replace("carried =", "caried ="))
        self.assertRegex(self.punctual("sim", plant, status=2), r"headroom.toml.*\d.*caried")

    def test_a_terminal_gets_a_progress_bar(self) -> None:
        ours, theirs = pty.openpty()
        self.addCleanup(os.close, ours)
        self.addCleanup(os.close, theirs)
        subprocess.run([os.environ["PUNCTUAL"], "plan", PILOT, "--any-one-loss", "--jobs", "2"], stderr=theirs,
                       stdout=subprocess.DEVNULL, check=True)
        self.assertRegex(os.read(ours, 4096).decode(), r"One loss at a time \[#* *\] \d+%")

    def test_a_cluster_out_of_reach_gets_repeaters_that_serve_under_other_site_seeds(self) -> None:
        plant = self.plant([], [f"S{i}.PV,S{i},up,500,500,500,0.9,L-{i}" for i in range(4)])
        # As a spreadsheet saves it, with a column of the user's own and a name that a repeater would get.
        rows = ["Y (m);Note;Device;Role;X (m)", "0;;GW-1;gateway;0", "0;;GW-2;gateway;8,5", "5;;rp-1;repeater;0",
                *(f"{4 * i};tank;S{i};sensor;130,5" for i in range(4))]
        (plant / "devices.csv").write_bytes("\r\n".join(rows).encode())
        fix = self.plan(plant, "--fix", "fixed")
        self.assertEqual((fix["before"]["promised_share"], fix["enough"]), (0, True))
        self.assertEqual({device["role"] for device in fix["added"]}, {"repeater"})
        self.assertEqual(len({proof["site_seed"] for proof in fix["after"]}), 3)
        fixed = self.scratch / "fixed"
        self.assertTrue((fixed / "devices.csv").read_bytes().startswith((plant / "devices.csv").read_bytes()))
        self.assertEqual((fixed / "plant.toml").read_text(), (plant / "plant.toml").read_text())
        for site_seed in 0, 11, 12, 13, 14:
            run = self.sim(fixed, "--set", f"radio.site_seed={site_seed}")
            self.assertGreaterEqual(run["promised_share"], 0.97, site_seed)
            self.assertEqual(run["loops_held"], 4, site_seed)

    def test_a_crowded_plant_gets_radios_and_the_proof_is_the_simulators_own_run(self) -> None:
        plant, alarm = self.crowd(60), self.alarm(60)
        fix = self.plan(plant, alarm, "--fix", "fixed", "--set", "radio.site_seed=5")
        self.assertLess(fix["before"]["promised_share"], 0.97)
        self.assertEqual((fix["enough"], fix["after"][0]["not_admitted"]), (True, 0))
        self.assertTrue(fix["gateway_radios"] == 12 or not fix["added"], "devices came before radios")
        self.assertLessEqual(len(fix["added"]), 1)
        self.assertGreater(fix["gateway_radios"], 1)
        self.assertIn("site_seed = 5", (self.scratch / "fixed/plant.toml").read_text())
        self.assertEqual(self.sim("fixed", alarm)["promised_share"], fix["after"][0]["promised_share"])

    def test_a_plant_that_radios_can_carry_gets_no_device(self) -> None:
        fix = self.plan(self.crowd(60), self.alarm(60), "--fix", "fixed", "--set", "radio.site_seed=5")
        self.assertLess(fix["before"]["promised_share"], 0.97)
        self.assertEqual((fix["enough"], fix["added"]), (True, []))
        self.assertGreater(fix["gateway_radios"], 1)

    def test_a_cluster_too_far_for_repeaters_gets_a_gateway(self) -> None:
        plant = self.plant([*GATEWAYS, "S,sensor,2000,0"], ["S.PV,S,up,250,250,500,0.9,L"])
        self.assertRegex(self.punctual("plan", plant, "--fix", "fixed", "--jobs", "2"),
                         r"Added:\n  gateway GW-4 at \(2003, 0\), 3 m from S\n\n(.*\n)*That is enough")
        self.assertEqual(self.sim("fixed")["loops_held"], 1)

    def test_nothing_is_added_where_nothing_helps_or_nothing_is_needed(self) -> None:
        plant = self.plant([*GATEWAYS, "S,sensor,12,0"], ["S.PV,S,up,250,250,1,0.9,L"])
        text = self.punctual("plan", plant, "--fix", "same", "--jobs", "2")
        self.assertRegex(text, r"loop L, S.PV(.*\n)*Nothing helps")
        self.assertEqual((self.scratch / "same/devices.csv").read_text(), (plant / "devices.csv").read_text())
        self.assertIn("needs nothing", self.punctual("plan", PILOT, "--fix", "pilot"))

    def test_a_fix_overwrites_nothing(self) -> None:
        plant = self.crowd(2)
        self.assertIn("is there already", self.punctual("plan", plant, "--fix", plant, status=2))
        self.assertIn("inside the plant", self.punctual("plan", plant, "--fix", "plant/fixed", status=2))
