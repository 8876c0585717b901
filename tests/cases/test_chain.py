"""A loaded chain through `punctual sim`: what appointments carry there, and how a relay's crash is repaired."""
import csv
import statistics
from collections import Counter
from pathlib import Path

from grid_plant import GRID, STEP_M
from known_issue import below
from program import ProgramTest
from seed_gates import FIRST_SEED, Gate, expect_on_most_seeds, first_seeds

RELAYS = 4
SENSORS = 14
PLANT = 'name = "chain"\n' + GRID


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

    def scenario(self, name: str = "quiet", score_from: int = 40, events: str = "") -> Path:
        file = self.scratch / f"{name}.toml"
        file.write_text(f"duration_s = 90\nscore = [{score_from}, 85]\n{events}")
        return file

    def failed_share(self) -> float:
        """Of the tries that go to devices."""
        text = self.punctual("sim", ".", self.scenario(), f"--seed={FIRST_SEED}")
        return 1 - float(text.split("To devices")[1].split()[1].rstrip("%,")) / 100

    def test_appointments_carry_it_with_few_failed_tries(self) -> None:
        report = self.simulate(".", self.scenario(), FIRST_SEED)
        self.assertEqual(report["held"], SENSORS)
        self.assertGreater(report["promised_share"], 0.99)
        self.assertLess(self.failed_share(), 0.05)

    def test_a_third_more_may_overflow_it_and_breaks_no_promise(self) -> None:
        flows = self.scratch / "flows.csv"
        flows.write_text(flows.read_text().replace(",40,40,", ",30,30,"))
        shares = [self.simulate(".", self.scenario(), seed)["promised_share"] for seed in first_seeds(5)]
        self.assertGreater(statistics.median(shares), 0.9, shares)

    def busier_relays(self, seed: int) -> list[str]:
        record = self.scratch / f"record-{seed}"
        self.punctual("sim", ".", self.scenario(f"quiet-{seed}"), f"--seed={seed}", "--record", record)
        received: Counter[str] = Counter()
        for link in csv.DictReader((record / "links.csv").read_text().splitlines()):
            received[link["to"]] += int(link["frames"])
        return [max(f"R{pair}a", f"R{pair}b", key=received.__getitem__) for pair in range(1, RELAYS + 1)]

    def is_repaired(self, relay: str, seed: int) -> bool:
        crash = f'[[event]]\ntype = "power_off"\nat_s = 50\ndevices = ["{relay}"]'
        soon, later = (self.simulate(".", self.scenario(f"crash-{seed}", score_from, crash), seed)
                       for score_from in (55, 75))
        return bool(soon["on_time_share"] > 0.99 and later["held"] == SENSORS)

    def test_the_crash_of_the_busier_relay_of_any_pair_is_repaired(self) -> None:
        expect_on_most_seeds(lambda seed: sum(not self.is_repaired(relay, seed) for relay in self.busier_relays(seed)),
                             Gate(4, most_wrong=9, more_per_wrong=2), right=below(1), at_worst=below(RELAYS))
