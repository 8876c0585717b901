"""The flows that `plan --fix` leaves aside, since the scenario stops their devices."""
import json

from known_issue import expect_known_issue
from plantgen.files import Flow, Keys, Plant, Scenario, write_plant
from program import ProgramTest
from seed_gates import FIRST_SEED


class ExcusedFlows(ProgramTest):
    def fix(self, name: str, events: list[Keys]) -> tuple[bool, int]:
        """Whether the copy is called enough, and how many flows it leaves out with no fault. B is out of reach."""
        plant = Plant(name, {"shadowing_db": 0}, flows=[Flow("A.PV", "A", "up", 250, 250, 500, 0.9, 2),
                                                        Flow("B.PV", "B", "up", 250, 250, 500, 0.9, 0)])
        for number, y_m in enumerate([0, 4, -4], 1):
            plant.add(f"G{number}", "gateway", (0, y_m))
        plant.add("A", "sensor", (8, 0))
        plant.add("B", "sensor", (120, 0))
        scenario = Scenario(name, {"duration_s": 100, "score": [60, 97], "seed": FIRST_SEED}, events)
        write_plant(plant, {"s": scenario}, self.scratch / name)
        fix = self.punctual("plan", name, f"{name}/scenarios/s.toml", "--fix", f"{name}-fixed", "--json", "--jobs=2")
        quiet = self.punctual("plan", f"{name}-fixed", "--no-headroom", "--json", "--jobs=2")
        return json.loads(fix)["enough"], json.loads(quiet)["quiet"]["not_admitted"]

    def test_known_issue_a_fix_reaches_a_sensor_that_the_scenario_restarts(self) -> None:
        self.assertEqual(self.fix("calm", []), (True, 0))
        seen = self.fix("dip", [{"type": "power_off", "devices": ["B"], "at_s": 70, "for_s": 1}])
        expect_known_issue(seen, right=lambda seen: seen == (True, 0), at_worst=lambda seen: seen == (True, 1))
