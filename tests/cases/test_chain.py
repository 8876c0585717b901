"""A loaded chain through `punctual sim`: what appointments carry there, and how a relay's crash is repaired."""
import csv
import json
import statistics
import unittest
from collections import Counter
from typing import Any

from program import ProgramTest

STEP_M = 3.6  # With this path loss, one step is a good link and two are none.
RELAYS = 4
SENSORS = 14
PLANT = 'name = "chain"\n[radio]\npath_loss_exponent = 8\nshadowing_db = 0\nchannel_spread_db = 1\n'


class Chain(ProgramTest):
    def setUp(self) -> None:
        """Each link of the chain has two relays side by side. The sensors stand at its far end."""
        super().setUp()
        devices = ["GW-1,gateway,0,0", "GW-2,gateway,0,0.1"]
        devices += [f"R{i}{side},repeater,{i * STEP_M},{y}" for i in range(1, RELAYS + 1)
                    for side, y in (("a", 0), ("b", 0.3))]
        devices += [f"S{i},sensor,{(RELAYS + 1) * STEP_M},{i / 20}" for i in range(SENSORS)]
        flows = [f"S{i}.PV,S{i},up,40,40,500,0.95,1,5," for i in range(SENSORS)]
        (self.scratch / "plant.toml").write_text(PLANT)
        (self.scratch / "devices.csv").write_text("\n".join(["device,role,x_m,y_m", *devices]))
        header = "flow,device,direction,period_ms,min_period_ms,deadline_ms,q,priority,payload_bytes,loop"
        (self.scratch / "flows.csv").write_text("\n".join([header, *flows]))

    def sim(self, *arguments: str, score_from: int = 40, events: str = "") -> dict[str, Any]:
        (self.scratch / "run.toml").write_text(f"duration_s = 90\nscore = [{score_from}, 85]\n{events}")
        report: dict[str, Any] = json.loads(self.punctual("sim", ".", "run.toml", "--json", *arguments))
        self.assertEqual(report["broken"], {})
        return report

    def failed_share(self) -> float:
        """Of the tries that go to devices."""
        (self.scratch / "run.toml").write_text("duration_s = 90\nscore = [40, 85]\n")
        text = self.punctual("sim", ".", "run.toml")
        return 1 - float(text.split("To devices")[1].split()[1].rstrip("%,")) / 100

    def test_appointments_carry_it_with_few_failed_tries(self) -> None:
        report = self.sim()
        self.assertEqual(report["held"], SENSORS)
        self.assertGreater(report["promised_share"], 0.99)
        self.assertLess(self.failed_share(), 0.05)

    def test_a_third_more_may_overflow_it_and_breaks_no_promise(self) -> None:
        flows = self.scratch / "flows.csv"
        flows.write_text(flows.read_text().replace(",40,40,", ",30,30,"))
        shares = [self.sim("--seed", str(seed))["promised_share"] for seed in range(1, 6)]
        self.assertGreater(statistics.median(shares), 0.9, shares)

    def test_the_crash_of_the_busier_relay_of_any_pair_is_repaired(self) -> None:
        self.sim("--record", "record")
        with (self.scratch / "record" / "links.csv").open() as links:
            received: Counter[str] = Counter()
            for link in csv.DictReader(links):
                received[link["to"]] += int(link["frames"])
        for pair in range(1, RELAYS + 1):
            relay = max(f"R{pair}a", f"R{pair}b", key=received.__getitem__)
            crash = f'[[event]]\ntype = "power_off"\nat_s = 50\ndevices = ["{relay}"]'
            with self.subTest(relay):
                self.assertGreater(self.sim(score_from=55, events=crash)["on_time_share"], 0.99)
                self.assertEqual(self.sim(score_from=75, events=crash)["held"], SENSORS)


if __name__ == "__main__":
    unittest.main()
