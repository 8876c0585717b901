"""Valves that are seldom commanded hear nothing for a minute, but are still heard."""
import csv

from lesser_flows import COLUMNS
from program import ProgramTest

DEVICES = ["G1,gateway,0,0", "G2,gateway,6,0", "G3,gateway,12,0",
           "V1,actuator,6,-14", "V2,actuator,6.5,-14", "V3,actuator,5.5,-14"]
FLOWS = ["A,V1,down,10000,10000,500,0.99,0,5", "B,V2,down,20000,20000,500,0.99,0,5",
         "C,V3,down,60000,60000,2000,0.95,0,5"]
DEAF_FROM_S, DEAF_UNTIL_S = 21, 81
SCENARIO = (f'duration_s = 145\n[[event]]\ntype = "loss"\ndrop = 1.0\ndevices = ["V1", "V2", "V3"]\n'
            f"at_s = {DEAF_FROM_S}\nfor_s = {DEAF_UNTIL_S - DEAF_FROM_S}\n")


class DeafValves(ProgramTest):
    def setUp(self) -> None:
        super().setUp()
        (self.scratch / "plant.toml").write_text("[radio]\nsite_seed = 3\n")
        (self.scratch / "devices.csv").write_text("\n".join(["device,role,x_m,y_m", *DEVICES]))
        (self.scratch / "flows.csv").write_text("\n".join([COLUMNS, *FLOWS]))
        (self.scratch / "s.toml").write_text(SCENARIO)
        self.runs = [changes for seed in (1, 2, 3, 4) for changes in self.changes_by_valve(seed)]

    def changes_by_valve(self, seed: int) -> list[list[tuple[float, str]]]:
        self.punctual("sim", ".", "s.toml", f"--seed={seed}", f"--record=record-{seed}")
        rows = list(csv.DictReader((self.scratch / f"record-{seed}/status.csv").read_text().splitlines()))
        return [[(int(row["t_us"]) / 1e6, row["state"]) for row in rows if row["flow"] == flow] for flow in "ABC"]

    def test_they_stay_marked_until_they_hear_again(self) -> None:
        for changes in self.runs:
            admissions = [at for at, state in changes if state == "admitted"]
            self.assertEqual([at for at in admissions if DEAF_FROM_S + 2 < at < DEAF_UNTIL_S], [])
            self.assertEqual(changes[-1][1], "admitted")

    def test_a_deaf_valve_is_marked_within_two_seconds(self) -> None:
        marks = [next((at for at, state in changes if state == "degraded" and at > DEAF_FROM_S), DEAF_UNTIL_S)
                 for changes in self.runs if changes[0][1] == "admitted" and changes[0][0] < DEAF_FROM_S]
        self.assertLess(max(marks) - DEAF_FROM_S, 2)
