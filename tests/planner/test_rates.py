"""The rate that `punctual plan` offers a flow, held against a run of `sim` on another seed."""
import csv
import json
import re
from typing import Any

from program import ProgramTest

DEVICES = "device,role,x_m,y_m\nGW-1,gateway,0,0\nGW-2,gateway,0,1\nRP,repeater,6,0\n"


class Rates(ProgramTest):
    def save(self, flows: list[dict[str, Any]]) -> None:
        """All flows pass one repeater, and send as fast as they may from 60 s on."""
        plant = self.scratch / "plant"
        plant.mkdir(exist_ok=True)
        (plant / "plant.toml").write_text(
            "[radio]\nshadowing_db = 0\npath_loss_exponent = 6\nfading_db = 1\nchannel_spread_db = 1\n")
        (plant / "devices.csv").write_text(
            DEVICES + "".join(f"{flow['device']},sensor,11.5,{n / 10}\n" for n, flow in enumerate(flows)))
        with open(plant / "flows.csv", "w", newline="") as file:
            table = csv.DictWriter(file, flows[0].keys())
            table.writeheader()
            table.writerows(flows)
        (self.scratch / "alarm.toml").write_text("duration_s = 93\nscore = [60, 90]\n" + "".join(
            f'[[event]]\ntype = "alarm"\nat_s = 60\nflows = ["{flow["flow"]}"]\nperiod_ms = {flow["min_period_ms"]}\n'
            for flow in flows))

    def check_offers(self, count: int, **terms: float) -> None:
        flows: list[dict[str, Any]] = [{"flow": f"S{n}.PV", "device": f"S{n}", "direction": "up", **terms}
                                       for n in range(count)]
        self.save(flows)
        command = "plan", "plant", "alarm.toml", "--no-headroom", "--jobs", "2"
        plan = json.loads(self.punctual(*command, "--json"))
        refused = [each for each in plan["flows"] if not each["scenario"]["admitted"]]
        self.assertTrue(refused)
        for each in refused:
            self.assertGreater(each["rate"]["min_period_ms"], terms["min_period_ms"], each)
        self.assertIn(f"its own terms at a message every {refused[0]['rate']['min_period_ms']:g} ms",
                      self.punctual(*command))

        self.save([flow | (planned["rate"] or {}) for flow, planned in zip(flows, plan["flows"])])
        run = json.loads(self.punctual("sim", "plant", "alarm.toml", "--seed", "7", "--json"))
        self.assertEqual(run["held"], count)

    def test_flows_that_an_alarm_sheds_are_admitted_at_the_rates_offered(self) -> None:
        self.check_offers(12, period_ms=1000, min_period_ms=20, deadline_ms=500, q=0.9, payload_bytes=32)

    def test_a_flow_that_is_too_fast_for_its_budget_is_admitted_at_the_rate_offered(self) -> None:
        self.check_offers(1, period_ms=10, min_period_ms=10, deadline_ms=500, q=0.999)

    def test_the_controller_itself_names_a_pace_that_the_budget_allows(self) -> None:
        for direction in "up", "down":
            flow = {"flow": "F", "device": "S", "direction": direction, "deadline_ms": 500, "q": 0.997}
            command = "sim", "plant", "alarm.toml", "--json"
            self.save([flow | {"period_ms": 1000, "min_period_ms": 5}])
            self.assertEqual(json.loads(self.punctual(*command, "--record", "record"))["held"], 0)
            pace = re.findall(r"for which (\d+) is enough", (self.scratch / "record/status.csv").read_text())[0]
            self.save([flow | {"period_ms": 1000, "min_period_ms": pace}])
            self.assertEqual(json.loads(self.punctual(*command))["held"], 1)
