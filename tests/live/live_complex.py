"""Three small areas. One loop has its sensor in the first and its valve in the second."""
import subprocess
from pathlib import Path

from live_plant import DEVICES, FLOWS, LiveTest, eventually

AREAS = "north", "south", "east"
HEADING, *ROWS = FLOWS.splitlines()
# Besides these, every area has the flows of the small plant, under the same names.
OWN_FLOWS = {"north": "LT-9.PV,PT-1,up,200,500,0.9,LC-9", "south": "LV-9.OUT,PV-1,down,250,500,0.9,LC-9"}


def write_complex(folder: Path) -> Path:
    for number, area in enumerate(AREAS):
        (folder / area).mkdir(parents=True)
        (folder / area / "plant.toml").write_text(f'name = "{area}"\n')
        heading, *devices = (line.split(",") for line in DEVICES.splitlines())
        moved = [[name, role, str(int(x) + 5000 * number), y] for name, role, x, y in devices]
        (folder / area / "devices.csv").write_text("".join(",".join(row) + "\n" for row in [heading, *moved]))
        flows = [HEADING + ",loop", *(row + "," for row in ROWS), OWN_FLOWS.get(area, "")]
        (folder / area / "flows.csv").write_text("\n".join(flows) + "\n")
    (folder / "complex.toml").write_text('name = "estuary"\n[areas]\n' + "".join(f'{a} = "{a}"\n' for a in AREAS))
    return folder


class ComplexTest(LiveTest):
    def setUp(self) -> None:
        super().setUp()
        self.complex = write_complex(self.scratch / "estuary")

    def run_areas(self, *arguments: str | Path, until_heard: tuple[str, ...] = AREAS) -> subprocess.Popen[str]:
        run = self.start("run", self.complex, *arguments)
        # The areas outlive a run that is killed, for as long as they take to stop in good order.
        self.addCleanup(run.wait)
        self.addCleanup(run.terminate)
        for area in until_heard:
            eventually(lambda: self.readings(self.complex, f"{area}:"))
        return run
