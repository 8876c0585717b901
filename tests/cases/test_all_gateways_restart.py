"""How long the pilot carries nothing after all of its gateways have lost power."""
import csv

from case_test import CaseTest, on_time_share
from known_issue import at_least, below
from program import SOURCE, event_text
from seed_gates import Gate, expect_on_most_seeds

PILOT = SOURCE / "plants/pilot"
GATEWAYS = ["GW-1", "GW-2", "GW-3"]


class AllGatewaysRestart(CaseTest):
    def write_scenario(self, off_at_s: float, off_for_s: float, devices: list[str]) -> None:
        back_at_s = off_at_s + off_for_s
        cut = event_text({"type": "power_off", "at_s": off_at_s, "for_s": off_for_s, "devices": devices})
        (self.scratch / "s.toml").write_text(
            f"duration_s = {back_at_s + 15}\nscore = [{back_at_s + 3}, {back_at_s + 13}]\n{cut}")

    def seconds_to_first_delivery(self, back_at_s: float, seed: int) -> float:
        record = self.scratch / f"record-{seed}"
        self.punctual("sim", PILOT, self.scratch / "s.toml", f"--seed={seed}", "--record", record)
        with open(record / "delivered.csv") as file:
            waits = [int(row["t_us"]) / 1e6 - back_at_s for row in csv.DictReader(file)]
        return min(wait for wait in waits if wait > 0)

    def expect_on_time(self, least: float) -> None:
        expect_on_most_seeds(lambda seed: on_time_share(self.simulate(PILOT, self.scratch / "s.toml", seed)), Gate(4),
                             right=at_least(least))

    def test_messages_flow_again_within_three_seconds(self) -> None:
        """The rule `stalled` allows that long. The devices still run their plans, and the gateways take those up."""
        self.write_scenario(15, 2, GATEWAYS)
        expect_on_most_seeds(lambda seed: self.seconds_to_first_delivery(17, seed), Gate(4), right=below(3))
        self.expect_on_time(0.99)

    def test_devices_that_have_become_orphans_still_have_the_time(self) -> None:
        self.write_scenario(15, 50, GATEWAYS)
        self.expect_on_time(0.9)

    def test_the_mesh_forms_anew_if_the_devices_have_lost_power_too(self) -> None:
        with open(PILOT / "devices.csv") as file:
            self.write_scenario(15, 2, [row["device"] for row in csv.DictReader(file)])
        expect_on_most_seeds(lambda seed: self.seconds_to_first_delivery(17, seed), Gate(2), right=below(15))
