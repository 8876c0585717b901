"""Devices that get power after the gateways have begun their survey."""
import csv
import random
import statistics

from program import SOURCE, ProgramTest
from seed_gates import FIRST_SEED

PILOT = SOURCE / "plants/pilot"


class FalseStarts(ProgramTest):
    def play(self, first_s: float, last_s: float) -> list[dict[str, str]]:
        draw = random.Random(FIRST_SEED)
        events = [f'type = "power_off"\nat_s = 0\nfor_s = {draw.uniform(first_s, last_s):.3f}\n'
                  f'devices = ["{row["device"]}"]'
                  for row in csv.DictReader((PILOT / "devices.csv").read_text().splitlines())
                  if row["role"] != "gateway"]
        (self.scratch / "s.toml").write_text("\n[[event]]\n".join(["duration_s = 48\nscore = [40, 45]", *events]))
        record = self.scratch / f"from {first_s}"
        self.punctual("sim", PILOT, "s.toml", f"--seed={FIRST_SEED}", "--record", record)
        return list(csv.DictReader((record / "flows.csv").read_text().splitlines()))

    def test_their_paths_are_as_short_as_if_all_had_started_together(self) -> None:
        together = statistics.mean(int(flow["hops"]) for flow in self.play(0.001, 0.001))
        for first_s, last_s in ((0.3, 0.9), (1.5, 2), (2, 3), (5, 6), (0.01, 10)):
            with self.subTest(first_s=first_s):
                flows = self.play(first_s, last_s)
                self.assertEqual({flow["state"] for flow in flows}, {"admitted"})
                self.assertLess(statistics.mean(int(flow["hops"]) for flow in flows), 1.25 * together)
