"""`plan` says nothing that `sim` contradicts."""
import json
import tempfile
from pathlib import Path
from typing import Any

from program import ProgramTest

# One step of 6 m is a good link, and two are none.
STEEP = "[radio]\nshadowing_db = 0\npath_loss_exponent = 6\nfading_db = 1\nchannel_spread_db = 1\n"
GATEWAYS = ["GW-1,gateway,0,0", "GW-2,gateway,0,1", "GW-3,gateway,0,-1"]


class AgainstSim(ProgramTest):
    def plant(self, devices: list[str], flows: list[str]) -> Path:
        (self.scratch / "plant.toml").write_text(STEEP)
        (self.scratch / "devices.csv").write_text("\n".join(["device,role,x_m,y_m", *GATEWAYS, *devices]))
        header = "flow,device,direction,period_ms,min_period_ms,deadline_ms,q,loop"
        (self.scratch / "flows.csv").write_text("\n".join([header, *flows]))
        return self.scratch

    def scenario(self, *events: str) -> Path:
        file = self.scratch / "scenario.toml"
        file.write_text("\n[[event]]\n".join(["duration_s = 130\nscore = [60, 90]", *events]))
        return file

    def answer(self, *arguments: str | Path) -> Any:
        return json.loads(self.punctual(*arguments, "--json"))

    def test_each_repeater_before_a_valve_is_a_single_point_of_failure(self) -> None:
        plant = self.plant([f"RP-{i},repeater,{6 * i},0" for i in (1, 2, 3)] + ["PV,actuator,24,0"],
                           ["PV.OUT,PV,down,250,,200,0.95,L"])
        lost = {loss["device"]: loss["loops_lost"] for loss in self.answer("plan", plant, "--any-one-loss")["losses"]}
        self.assertEqual({device for device, loops in lost.items() if loops}, {"RP-1", "RP-2", "RP-3"})
        self.assertAlmostEqual(sum(row["load"] for row in self.answer("plan", plant)["headroom"]["gateways"]), 4, 0)

    def test_a_fix_for_any_one_loss_gives_each_repeater_before_a_valve_a_twin(self) -> None:
        plant = self.plant([f"RP-{i},repeater,{6 * i},0" for i in (1, 2)] + ["PV,actuator,18,0"],
                           ["PV.OUT,PV,down,250,,500,0.9,L"])
        fixed = Path(self.enterContext(tempfile.TemporaryDirectory())) / "fixed"
        fix = self.answer("plan", plant, "--fix", fixed, "--any-one-loss")
        self.assertTrue(fix["enough"] and fix["outlasts_any_one_loss"], fix)
        self.assertGreaterEqual([device["role"] for device in fix["added"]].count("repeater"), 2)
        for repeater in "RP-1", "RP-2":
            dead = self.scenario(f'type = "power_off"\nat_s = 30\ndevices = ["{repeater}"]')
            self.assertEqual([self.answer("sim", each, dead)["loops_held"] for each in (plant, fixed)], [0, 1])

    def test_a_flow_that_is_refused_from_its_opening_to_its_closing_is_not_admitted(self) -> None:
        plant = self.plant(["PT,sensor,5,0", "PV,actuator,900,0"],
                           ["PT.PV,PT,up,250,,200,0.9,A", "PV.OUT,PV,down,250,,200,0.9,B"])
        # The shorter batch ends while the valve is still pending.
        for seconds in 20, 8:
            batch = self.scenario(f'type = "open"\nat_s = 62\nfor_s = {seconds}\nflows = ["PT.PV", "PV.OUT"]')
            flows = self.answer("plan", plant, batch, "--no-headroom")["flows"]
            self.assertEqual([flow["scenario"]["admitted"] for flow in flows], [True, False])

    def test_a_sound_flow_that_is_still_pending_as_the_score_ends_is_not_lost(self) -> None:
        plant = self.plant(["PV,actuator,5,0"], ["PV.OUT,PV,down,250,,200,0.9,B"])
        late = self.scenario('type = "open"\nat_s = 89.5\nflows = ["PV.OUT"]')
        self.assertEqual(self.answer("plan", plant, late, "--no-headroom")["scenario"]["not_admitted"], 0)

    def test_a_flow_that_opens_later_plays_no_part(self) -> None:
        plant = self.plant(["PV,actuator,900,0"], ["PV.OUT,PV,down,250,,200,0.9,B"])
        later = self.scenario('type = "open"\nat_s = 110\nflows = ["PV.OUT"]')
        self.assertEqual(self.answer("sim", plant, later)["offered_per_s"], 0)
        totals = self.answer("plan", plant, later, "--no-headroom")["scenario"]
        self.assertEqual((totals["not_admitted"], totals["loops_held"]), (0, 0))
        self.assertIn("not open or not decided by then: PV.OUT", self.punctual("plan", plant, later, "--no-headroom"))

    def test_a_loop_that_opens_later_or_closes_has_its_single_points_of_failure(self) -> None:
        plant = self.plant(["RP,repeater,6,0", "PV,actuator,12,0"], ["PV.OUT,PV,down,250,,200,0.95,L"])
        for life in "at_s = 120", "at_s = 10\nfor_s = 70":
            batch = self.scenario(f'type = "open"\n{life}\nflows = ["PV.OUT"]')
            losses = self.answer("plan", plant, batch, "--any-one-loss")["losses"]
            self.assertEqual([loss["device"] for loss in losses if loss["loops_lost"]], ["RP"], life)

    def test_a_fix_reaches_a_flow_that_opens_later(self) -> None:
        plant = self.plant(["PT,sensor,17,0"], ["PT.PV,PT,up,250,,200,0.9,A"])
        later = self.scenario('type = "open"\nat_s = 120\nflows = ["PT.PV"]')
        fixed = Path(self.enterContext(tempfile.TemporaryDirectory())) / "fixed"
        self.assertTrue(self.answer("plan", plant, later, "--fix", fixed)["added"])
        self.assertEqual(self.answer("plan", fixed, "--no-headroom")["quiet"]["not_admitted"], 0)

    def test_no_alarm_is_carried_under_a_loss_that_stops_it(self) -> None:
        plant = self.plant(["PT,sensor,5,0"], ["PT.PV,PT,up,1000,50,200,0.9,A"])
        jammed = self.scenario('type = "loss"\nat_s = 0\ndrop = 0.97')
        self.assertLess(self.answer("sim", plant, jammed)["promised_share"], 0.5)
        self.assertIsNone(self.answer("plan", plant, jammed)["headroom"]["largest_alarm"])
