"""What `punctual plan` calls enough, and what it offers, held against its own next run."""
import csv
import json
import shutil
from pathlib import Path
from typing import Any

from program import SOURCE, ProgramTest

UNIT = SOURCE / "tests/cases/fix-adds-nothing"


class Verdicts(ProgramTest):
    def plan(self, *arguments: str | Path) -> Any:
        return json.loads(self.punctual("plan", *arguments, "--json", "--jobs", "2"))

    def test_a_plant_is_not_enough_while_one_slow_flow_is_refused(self) -> None:
        plant = self.scratch / "plant"
        plant.mkdir()
        (plant / "plant.toml").write_text("[radio]\ngateway_radios = 12\n")
        (plant / "devices.csv").write_text(
            "device,role,x_m,y_m\nGW-1,gateway,0,0\nGW-2,gateway,8,0\nFT,sensor,4,4\nGD,sensor,4,-4\n")
        for priority, named in (0, "priority 0, GD.PV"), (3, ": GD.PV"):
            # No mesh keeps 1 ms, and the flow is too slow to show in the share.
            (plant / "flows.csv").write_text("flow,device,direction,period_ms,deadline_ms,q,priority\n"
                                             f"FT.PV,FT,up,100,500,0.9,1\nGD.PV,GD,up,8000,1,0.9,{priority}\n")
            text = self.punctual("plan", plant, "--fix", f"fixed{priority}", "--jobs", "2")
            self.assertRegex(text, r"As it is: share 0\.9[7-9]\d, 1 of 2 flows")
            self.assertIn(named, text)
            self.assertIn("NOT enough", text)

    def test_a_fix_that_is_called_enough_admits_every_flow(self) -> None:
        fix = self.plan(UNIT, "--fix", "fixed")
        left = [run["not_admitted"] for run in fix["after"]]
        self.assertEqual((fix["enough"], left[0]), (True, 0))
        self.assertFalse(fix["enough_under_other_site_seeds"] and any(left[1:]), left)
        self.assertEqual(self.plan("fixed", "--no-headroom")["quiet"]["not_admitted"], 0)

    def test_one_lucky_run_does_not_show_that_nothing_is_needed(self) -> None:
        fix = self.plan(SOURCE / "plants/pilot", "--fix", "fixed")
        self.assertEqual(len({run["seed"] for run in fix["after"]}), 3)
        self.assertEqual(fix["enough_under_other_site_seeds"], not any(run["not_admitted"] for run in fix["after"][1:]))

    def test_taking_the_offers_admits_those_flows_and_leaves_the_plant_no_worse(self) -> None:
        plan = self.plan(UNIT, "--no-headroom")
        offers = {flow["flow"]: flow["offer"] for flow in plan["flows"] if flow["offer"]}
        rows = list(csv.DictReader((UNIT / "flows.csv").read_text().splitlines()))
        with open(shutil.copytree(UNIT, self.scratch / "taken") / "flows.csv", "w", newline="") as file:
            table = csv.DictWriter(file, rows[0].keys())
            table.writeheader()
            table.writerows(row | offers.get(row["flow"], {}) for row in rows)
        taken = self.plan("taken", "--no-headroom")
        self.assertGreaterEqual(taken["quiet"]["admitted"], plan["quiet"]["admitted"])
        self.assertLessEqual(offers.keys(), {flow["flow"] for flow in taken["flows"] if flow["quiet"]["admitted"]})
        if offers and not plan["with_offers"]["in_vain"]:
            self.assertEqual(taken["quiet"]["admitted"], plan["with_offers"]["quiet"]["admitted"])
