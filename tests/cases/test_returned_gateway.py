"""An open bug: an alarm in a gateway's cell, 10 s after its return. It takes a cell as dense as Marrowind's."""
import json
import shutil
import tomllib

from case_test import share
from known_issue import above
from program import SOURCE, ProgramTest
from seed_gates import Gate, expect_on_most_seeds, expect_on_some_seeds

MARROWIND = SOURCE / "plants/marrowind"
GATEWAYS = ("GW-1", "GW-2", "GW-3")
RETURNS_S = 50
CELL_IS_BACK = 0.7  # Below this share, the cell is not back at all.
OTHER_CELLS = 0.05  # The least share that they keep without it.
SEEDS = 6


class GatewayThatWasOff(ProgramTest):
    off_from_s = 20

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
        (self.scratch / "on.toml").write_text(alarm)
        (self.scratch / "off.toml").write_text(alarm + outage)

    def expect_some_share_of_at_most(self, most: float) -> None:
        expect_on_some_seeds(lambda seed: share(self.simulate(".", "off.toml", seed)), Gate(SEEDS, most_wrong=SEEDS),
                             right=above(most), at_worst=above(OTHER_CELLS), search_to=40)

    def test_the_alarm_is_carried_if_it_stays_on(self) -> None:
        expect_on_most_seeds(lambda seed: share(self.simulate(".", "on.toml", seed)), Gate(2), right=above(0.99))

    def test_known_issue_its_cell_is_back_for_the_alarm(self) -> None:
        self.expect_some_share_of_at_most(CELL_IS_BACK)

    def test_known_issue_an_alarm_after_its_return_keeps_its_share(self) -> None:
        self.expect_some_share_of_at_most(0.98)


class GatewayThatHadNotRun(GatewayThatWasOff):
    off_from_s = 0
