"""No sound device of the pilot is left without a plan, though its nodes start raggedly and stall as live ones do."""
import csv
import json
import random
from pathlib import Path

from program import SOURCE, ProgramTest
from seed_gates import first_seeds, play_all

PILOT = SOURCE / "plants/pilot"


def column(file: Path, name: str) -> list[str]:
    return [row[name] for row in csv.DictReader(file.read_text().splitlines())]


def event(kind: str, at_s: float, for_s: float, devices: list[str]) -> str:
    return f'[[event]]\ntype = "{kind}"\nat_s = {at_s:.3f}\nfor_s = {for_s:.3f}\ndevices = {json.dumps(devices)}\n'


class ColdStart(ProgramTest):
    def silent_flows(self, seed: int) -> set[str]:
        dice, nodes = random.Random(seed), column(PILOT / "devices.csv", "device")
        events = [event("power_off", 0, dice.uniform(0.01, 0.5), [node]) for node in nodes]
        events.append(event("pause", dice.uniform(1, 9), dice.uniform(0.02, 0.3), nodes))
        scenario, record = self.scratch / f"{seed}.toml", self.scratch / str(seed)
        scenario.write_text("duration_s = 22\nscore = [15, 20]\n" + "".join(events))
        self.punctual("sim", PILOT, scenario, f"--seed={seed}", "--record", record)
        return set(column(PILOT / "flows.csv", "flow")) - set(column(record / "delivered.csv", "flow"))

    def test_every_flow_delivers_a_message_of_its_first_twenty_seconds(self) -> None:
        self.assertEqual(play_all(self.silent_flows, first_seeds(20)), dict.fromkeys(first_seeds(20), set()))
