"""A slow sensor with a tight deadline, behind relays that a patient sensor and a valve keep a little busy."""
from known_issue import above
from lesser_flows import COLUMNS
from program import ProgramTest
from seed_gates import Gate, expect_on_most_seeds

RADIO = ("[radio]\nshadowing_db = 0\nsite_seed = 30763\ngateway_radios = 1\npath_loss_exponent = 6.5\n"
         "channel_spread_db = 1\nfading_db = 1\n")
DEVICES = ["G1,gateway,0,0", "G2,gateway,0,0.5", "G3,gateway,0,-0.5", "E0,sensor,16.5,0.6",
           *(f"D{n},sensor,{5.5 * n},0" for n in range(1, 6))]
FLOWS = ["VALVE,D2,down,50,20,49,0.9,1,24", "SLOW,E0,up,1000,1000,100,0.9,2,5", "PATIENT,D5,up,100,100,1000,0.8,2,64"]


class SlowSensorBehindBusyRelays(ProgramTest):
    def setUp(self) -> None:
        super().setUp()
        (self.scratch / "plant.toml").write_text(RADIO)
        (self.scratch / "devices.csv").write_text("\n".join(["device,role,x_m,y_m", *DEVICES]))
        (self.scratch / "flows.csv").write_text("\n".join([COLUMNS, *FLOWS]))
        (self.scratch / "s.toml").write_text("duration_s = 183\nscore = [30, 180]\n")

    def on_time_share(self, seed: int) -> float:
        report = self.simulate(".", "s.toml", seed)
        [slow] = (row for row in report["classes"] if row["deadline_ms"] == 100)
        return float(slow["on_time_share"])

    def test_no_bound_keeps_its_readings_away_for_good(self) -> None:
        expect_on_most_seeds(self.on_time_share, Gate(4), right=above(0.8))
