"""Busy relays must leave enough time at both ends of a link for a command of 64 bytes."""
from known_issue import at_least
from lesser_flows import COLUMNS
from program import ProgramTest
from seed_gates import Gate, expect_on_most_seeds

Q = 0.9
RADIO = "shadowing_db = 0\npath_loss_exponent = 6.5\nchannel_spread_db = 1\nfading_db = 1\ngateway_radios = 2"
DEVICES = ["G1,gateway,0,0", "G2,gateway,0,0.5", "G3,gateway,0,-0.5",
           *(f"D{n},sensor,{5.5 * n},0" for n in range(1, 7))]
FLOWS = [f"V,D6,down,2000,1000,1000,{Q},0,64", f"S0,D5,up,50,50,500,{Q},2,64", f"S1,D5,up,1000,50,1000,{Q},2,64",
         f"S2,D2,up,50,50,500,{Q},2,24"]
SCENARIO = """duration_s = 143
score = [40, 140]
[[event]]
type = "alarm"
at_s = 20.5
flows = ["S1"]
period_ms = 50
"""


class LongCommands(ProgramTest):
    def setUp(self) -> None:
        super().setUp()
        (self.scratch / "plant.toml").write_text(f"[radio]\n{RADIO}\n")
        (self.scratch / "devices.csv").write_text("\n".join(["device,role,x_m,y_m", *DEVICES, ""]))
        (self.scratch / "flows.csv").write_text("\n".join([COLUMNS, *FLOWS, ""]))
        (self.scratch / "s.toml").write_text(SCENARIO)

    def valves_share(self, seed: int) -> float:
        report = self.simulate(".", "s.toml", seed)
        return next(float(row["promised_share"]) for row in report["classes"] if row["priority"] == 0)

    def test_lesser_sensors_do_not_shut_a_valve_out(self) -> None:
        expect_on_most_seeds(self.valves_share, Gate(70), right=at_least(Q))
