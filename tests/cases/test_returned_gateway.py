"""An open bug: an alarm in a gateway's cell, 10 s after its return. It takes a cell as dense as Marrowind's."""
import json
import shutil
import tomllib
import unittest
from concurrent.futures import ThreadPoolExecutor

from program import SOURCE, ProgramTest

MARROWIND = SOURCE / "plants/marrowind"
GATEWAYS = ("GW-1", "GW-2", "GW-3")
RETURNS_S = 50


class GatewayThatWasOff(ProgramTest):
    """`setUp` plays it, and is an error if anything else goes wrong."""
    off_from_s = 20
    seed = 6

    def write_strip(self) -> list[str]:
        """The 436 devices along the way from GW-1 to GW-2, with no loops. Gives their flows that burst in `herd`."""
        def is_kept(name: str, role: str, x_m: str, y_m: str) -> bool:
            return name in GATEWAYS if role == "gateway" else 100 < float(x_m) < 700 and 100 < float(y_m) < 330

        shutil.copy(MARROWIND / "plant.toml", self.scratch)
        header, *rows = (MARROWIND / "devices.csv").read_text().splitlines()
        devices = {row.split(",")[0]: row for row in rows if is_kept(*row.split(","))}
        (self.scratch / "devices.csv").write_text("\n".join([header, *devices.values()]))
        header, *rows = (row.rsplit(",", 1)[0] for row in (MARROWIND / "flows.csv").read_text().splitlines())
        flows = {row.split(",")[0]: row for row in rows if row.split(",")[1] in devices}
        (self.scratch / "flows.csv").write_text("\n".join([header, *flows.values()]))
        alarm = tomllib.loads((MARROWIND / "scenarios/herd.toml").read_text())["event"][0]
        return [name for name in alarm["flows"] if name in flows]

    def setUp(self) -> None:
        super().setUp()
        alarm = ('duration_s = 82\nscore = [60, 80]\n[[event]]\ntype = "alarm"\nat_s = 60\nperiod_ms = 50\n'
                 f"flows = {json.dumps(self.write_strip())}\n")
        outage = (f'[[event]]\ntype = "power_off"\nat_s = {self.off_from_s}\nfor_s = {RETURNS_S - self.off_from_s}\n'
                  'devices = ["GW-1"]\n')
        with ThreadPoolExecutor(2) as pool:
            stays_on, self.share = pool.map(self.promised_share, ("on.toml", "off.toml"), (alarm, alarm + outage))
        self.assertGreater(stays_on, 0.99)
        self.assertGreater(self.share, 0.7, "the cell is not back at all")

    def promised_share(self, file: str, scenario: str) -> float:
        (self.scratch / file).write_text(scenario)
        report = json.loads(self.punctual("sim", ".", file, f"--seed={self.seed}", "--json"))
        self.assertEqual(report["broken"], {})
        return float(report["promised_share"])

    @unittest.expectedFailure
    def test_known_issue_an_alarm_after_its_return_keeps_its_share(self) -> None:
        self.assertGreater(self.share, 0.98)


class GatewayThatHadNotRun(GatewayThatWasOff):
    off_from_s = 0
    seed = 1
