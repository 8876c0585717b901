"""How long the pilot carries nothing after all of its gateways have lost power."""
import csv

from case_test import CaseTest
from known_issue import below, expect_known_issue
from program import SOURCE
from seed_gates import FIRST_SEED

BACK_AT_S = 17
SCENARIO = f"""duration_s = 32
score = [28, 30]
[[event]]
type = "power_off"
at_s = {BACK_AT_S - 2}
for_s = 2
devices = ["GW-1", "GW-2", "GW-3"]
"""


class AllGatewaysRestart(CaseTest):
    def seconds_to_first_delivery(self) -> float:
        scenario = self.scratch / "s.toml"
        scenario.write_text(SCENARIO)
        self.punctual("sim", SOURCE / "plants/pilot", scenario, f"--seed={FIRST_SEED}",
                      "--record", self.scratch / "record")
        with open(self.scratch / "record/delivered.csv") as file:
            waits = [int(row["t_us"]) / 1e6 - BACK_AT_S for row in csv.DictReader(file)]
        return min(wait for wait in waits if wait > 0)

    def test_messages_flow_again_within_fifteen_seconds(self) -> None:
        self.assertLess(self.seconds_to_first_delivery(), 15)

    def test_known_issue_messages_flow_again_within_three_seconds(self) -> None:
        """The rule `stalled` allows that long. The devices still hold their plans, but the gateways survey anew."""
        expect_known_issue(self.seconds_to_first_delivery(), right=below(3), at_worst=below(15))
