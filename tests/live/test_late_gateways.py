"""One gateway starts later than the others, after a change or a restore."""
import os
import shutil
import subprocess

from live_plant import FLOWS, eventually
from spread_plant import SpreadTest


class LateGateway(SpreadTest):
    def trail(self, event: str) -> list[str]:
        return [row["detail"] for row in self.attempt("history", "--kind", "audit") if row["event"] == event]

    def test_one_that_gets_the_first_change_in_its_files_does_not_record_it_again(self) -> None:
        self.spread()
        self.stop_gateways("GW-3")
        (self.plant / "flows.csv").write_text(FLOWS.replace("down,250,", "down,400,"))
        self.punctual("apply", self.plant, "--watch", "6")
        self.copy("gateways/GW-3")
        self.start_gateway("GW-3")
        # The row of a backup comes after those of the start.
        eventually(lambda: self.start("backup", self.scratch / f"saved-{os.urandom(4).hex()}").wait() == 0)
        eventually(lambda: "the store of GW-3" in self.trail("backup"))
        changes = eventually(lambda: [row for row in self.trail("change") if "250 -> 400" in row])
        self.assertEqual(len(changes), 1)

    def test_a_restart_before_the_last_restored_one_starts_brings_no_warning_of_the_past(self) -> None:
        self.spread()
        eventually(lambda: self.attempt("history", "PT-1.PV"))
        self.stop_gateways("GW-1")
        self.punctual("backup", "saved", status=1)
        self.stop_gateways("GW-2", "GW-3")
        shutil.rmtree(self.machine("gateways"))
        self.punctual("restore", "saved", self.plant, "--state", self.state)
        shutil.copytree(self.state / "gateways", self.machine("gateways"))
        for name in "GW-1", "GW-2":
            self.start_gateway(name)

        def both_answer() -> bool:
            self.punctual("provision", self.plant, "--addresses", "addresses.toml", "--state", self.state)
            return not (self.state / "gateways/GW-2/disk").exists()

        eventually(both_answer)
        self.stop_gateways("GW-1")
        for name in "GW-1", "GW-3":
            self.start_gateway(name)
        eventually(lambda: not any(self.machine("gateways").glob("*/restored")))

        def warning() -> str:
            said = subprocess.run([os.environ["PUNCTUAL"], "history", "PT-1.PV"], capture_output=True, text=True).stderr
            return said if "put back" in said else ""

        # The loss is taken back once the copies have made second copies of their rows.
        eventually(lambda: (said := warning()) and "from the beginning" not in said)
