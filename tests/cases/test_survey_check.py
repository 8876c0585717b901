"""An obstacle that stands only during the survey."""
import csv

from program import ProgramTest
from seed_gates import FIRST_SEED

DEVICES = ["device,role,x_m,y_m", "GW-1,gateway,0,0", "GW-2,gateway,0,2", "R,repeater,19,0", "S,sensor,20,0"]
FLOWS = ["flow,device,direction,period_ms,deadline_ms,q", "S.PV,S,up,500,60,0.9"]
SCENARIO = """duration_s = {end_s}
score = [{end_s_less_5}, {end_s_less_3}]
[[event]]
type = "obstruct"
at_s = 0
for_s = 10
devices = ["S"]
loss_db = 30
"""


class PassingObstacle(ProgramTest):
    def hops_at(self, end_s: int) -> int:
        (self.scratch / "s.toml").write_text(SCENARIO.format(end_s=end_s, end_s_less_5=end_s - 5,
                                                             end_s_less_3=end_s - 3))
        record = self.scratch / f"until {end_s}"
        self.punctual("sim", "plant", "s.toml", f"--seed={FIRST_SEED}", "--record", record)
        return int(next(csv.DictReader((record / "flows.csv").read_text().splitlines()))["hops"])

    def test_the_sensor_gets_its_direct_link_once_the_obstacle_has_gone(self) -> None:
        plant = self.scratch / "plant"
        plant.mkdir()
        (plant / "plant.toml").write_text("[radio]\nshadowing_db = 0\n")
        (plant / "devices.csv").write_text("\n".join(DEVICES))
        (plant / "flows.csv").write_text("\n".join(FLOWS))
        self.assertEqual(self.hops_at(15), 2)
        self.assertEqual(self.hops_at(120), 1)
