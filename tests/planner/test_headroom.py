"""Whatever the plant, `plan` calls no load carried that is at or above one that failed."""
import json
import random
import tomllib
from pathlib import Path

from program import ProgramTest

ENOUGH = 0.97


class Headroom(ProgramTest):
    def draw(self, seed: int) -> Path:
        """A strip whose far sensors are heard badly. Those near its gateways can burst faster than its alarm does, so
        a higher load may pass where the scenario's fails."""
        draw = random.Random(seed)
        devices, flows, alarmed = ["GW-0,gateway,5,2", "GW-1,gateway,14,0"], [], []
        for i in range(12):
            devices.append(f"D{i},sensor,{20 + 11 * i + draw.randrange(8)},{draw.randrange(25)}")
            fastest = draw.choice([10, 250] if i < 3 else [50, 250])
            flows.append(f"F{i},D{i},up,250,{fastest},{draw.choice([60, 120, 500])},0.9,{draw.choice(['', f'L{i}'])}")
            if fastest < 250 and draw.random() < 0.7:
                alarmed.append(f"F{i}")
        plant = self.scratch / str(seed)
        plant.mkdir()
        (plant / "plant.toml").write_text("[radio]\ngateway_radios = 2\n")
        (plant / "devices.csv").write_text("\n".join(["device,role,x_m,y_m", *devices]))
        (plant / "flows.csv").write_text(
            "\n".join(["flow,device,direction,period_ms,min_period_ms,deadline_ms,q,loop", *flows]))
        events = [f'type = "alarm"\nat_s = 60\nperiod_ms = 50\nflows = {json.dumps(alarmed)}'] if alarmed else []
        if draw.random() < 0.3:
            events.append(f'type = "power_off"\nat_s = 65\ndevices = ["D{draw.randrange(12)}"]')
        if draw.random() < 0.3:
            events.append('type = "loss"\nat_s = 68\nfor_s = 4\ndrop = 0.8')
        (plant / "scenario.toml").write_text("\n[[event]]\n".join(["duration_s = 80\nscore = [60, 75]", *events]))
        return plant

    def test_nothing_that_fails_in_the_scenario_has_room_as_shown_or_as_saved(self) -> None:
        seen = set()
        for seed in range(20):
            with self.subTest(seed=seed):
                plant = self.draw(seed)
                answer = self.punctual("plan", plant, plant / "scenario.toml", "--json", "--save", "--jobs", "2")
                room = json.loads(answer)["headroom"]
                saved = tomllib.loads((plant / "headroom.toml").read_text())
                limits = {each["name"]: (each["carried"], each.get("failed")) for each in saved["gateway"]}
                rows = [("gateway", row, *limits[row["gateway"]]) for row in room["gateways"]]
                rows += [("relay", row, saved["relay_carried"], saved.get("relay_failed")) for row in room["relays"]]
                for kind, row, carried, failed in rows:
                    fails = row["promised_share"] < ENOUGH
                    seen.add((kind, "fails" if fails else "has room" if row["headroom"] > 0 else "has none"))
                    # Each figure is rounded by itself.
                    self.assertAlmostEqual(row["headroom"], carried - row["load"], delta=1)
                    if failed is not None:
                        self.assertLessEqual(carried, failed, (kind, row))
                    if fails:
                        self.assertLessEqual(row["headroom"], 0, (kind, row))
                        self.assertIsNotNone(failed, (kind, row))
                        self.assertLessEqual(failed, row["load"], (kind, row))
                if room["largest_alarm"] and room["too_large"]:
                    self.assertLess(room["largest_alarm"]["messages_per_s"], room["too_large"]["messages_per_s"])
        self.assertLessEqual({(kind, how) for kind in ("gateway", "relay") for how in ("fails", "has room")}, seen)

    def test_a_light_relay_behind_one_that_a_trial_alarm_overloads_sets_no_limit(self) -> None:
        bursting = {f"S{i}": f"{9 + i % 2 * 0.3},{4.8 + 0.075 * i:.2f}" for i in range(8)}
        sensors = {"A": "6,0", "B": "10.5,-4", "C": "15,-8"} | bursting
        (self.scratch / "plant.toml").write_text(
            "[radio]\nshadowing_db = 0\npath_loss_exponent = 6\nfading_db = 1\nchannel_spread_db = 1\n")
        (self.scratch / "devices.csv").write_text("\n".join([
            "device,role,x_m,y_m", "GW-1,gateway,0,0", "GW-2,gateway,0,1",
            *(f"{name},sensor,{place}" for name, place in sensors.items())]))
        (self.scratch / "flows.csv").write_text("\n".join([
            "flow,device,direction,period_ms,min_period_ms,deadline_ms,q",
            *(f"{name}.PV,{name},up,250,{10 if name in bursting else 250},250,0.9" for name in sensors)]))
        room = json.loads(self.punctual("plan", self.scratch, "--json", "--jobs", "2"))["headroom"]
        self.assertIsNotNone(room["too_large"])
        self.assertGreater(room["relays"][0]["headroom"], room["largest_alarm"]["messages_per_s"] / 2)
