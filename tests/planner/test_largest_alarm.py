"""On drawn plants, `sim` bears out the largest alarm that `plan` names."""
import json
import random

from program import ProgramTest

SENSORS = 16


class LargestAlarm(ProgramTest):
    def draw_plant(self, seed: int) -> None:
        draw = random.Random(seed)
        devices = ["device,role,x_m,y_m", "GW-1,gateway,0,0", "GW-2,gateway,8,0"]
        flows = ["flow,device,direction,period_ms,min_period_ms,deadline_ms,q,loop"]
        for i in range(SENSORS):
            devices.append(f"S{i},sensor,{draw.uniform(0, 95):.1f},{draw.uniform(-20, 20):.1f}")
            flows.append(f"S{i}.PV,S{i},up,500,50,{draw.choice([40, 50, 80])},{draw.choice([0.9, 0.95])},L{i}")
        (self.scratch / "plant.toml").write_text(f'name = "drawn"\n[radio]\ngateway_radios = 1\nsite_seed = {seed}\n')
        (self.scratch / "devices.csv").write_text("\n".join(devices))
        (self.scratch / "flows.csv").write_text("\n".join(flows))

    def loops_held(self, bursting: list[str]) -> int:
        (self.scratch / "alarm.toml").write_text('duration_s = 183\nscore = [60, 180]\n[[event]]\ntype = "alarm"\n'
                                                 f"at_s = 60\nperiod_ms = 50\nflows = {json.dumps(bursting)}\n")
        return int(json.loads(self.punctual("sim", ".", "alarm.toml", "--json"))["loops_held"])

    def test_an_alarm_of_every_sensor_that_is_called_carried_loses_no_loop_in_two_minutes(self) -> None:
        """Of a smaller one, `plan` does not say which sensors it had."""
        played = 0
        for seed in range(25, 31):
            self.draw_plant(seed)
            plan = json.loads(self.punctual("plan", ".", "--json", "--jobs", "1"))
            admitted = [flow["flow"] for flow in plan["flows"] if flow["quiet"]["admitted"]]
            if plan["headroom"]["largest_alarm"]["sensors"] == len(admitted):
                self.assertGreaterEqual(self.loops_held(admitted), len(admitted), f"seed {seed}")
                played += 1
        self.assertGreater(played, 1)
