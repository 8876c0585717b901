"""The next release, which has one more field in its messages, is installed while the loops run."""
import json
import os
from pathlib import Path

from live_plant import GATEWAYS, ServingTest, call_gateway, eventually


class Upgrade(ServingTest):
    def install(self, program: Path, *gateways: str) -> None:
        (self.scratch / "punctual").unlink(missing_ok=True)
        (self.scratch / "punctual").symlink_to(program)
        for gateway in gateways:
            self.assertIn("kept its place", self.punctual("restart", gateway))

    def sends_later_field(self, gateway: str) -> bool:
        with call_gateway(self.state / "clients/operator", gateway) as link:
            return b"a later release's field" in link.recv(4096)

    def test_gateways_are_upgraded_and_one_is_taken_back_under_the_earlier_clients(self) -> None:
        this = Path(os.environ["PUNCTUAL"])
        later = this.with_name("punctual-later")
        self.install(this)
        run = self.start("run", self.plant, "--state", self.state,
                         program=self.scratch / "punctual")
        eventually(self.readings)
        controller = self.start_controller()
        seen = []
        for program, gateways, upgraded in ((later, GATEWAYS[:1], GATEWAYS[:1]), (later, GATEWAYS[1:], GATEWAYS),
                                            (this, GATEWAYS[2:], GATEWAYS[:2])):
            self.install(program, *gateways)
            self.assertEqual(tuple(filter(self.sends_later_field, GATEWAYS)), upgraded)
            seen += eventually(lambda: self.readings("PT-1.PV"))

        flows = self.plant / "flows.csv"
        flows.write_text(flows.read_text().replace("PT-3,up,200,500", "PT-3,up,200,600"))
        self.assertIn("in force on GW-1, GW-2, GW-3", self.punctual("apply", self.plant))
        self.assertLessEqual(self.changes_of_state(controller), {("PT-3.PV", "admitted")})
        # A new controller admits nothing until it has the checkpoints whose digests it is offered.
        self.finish(self.start_controller(), interrupt=True)
        history = self.punctual("history", "PT-1.PV", "--json").splitlines()
        self.assertLessEqual({reading["serial"] for reading in seen}, {json.loads(row)["serial"] for row in history})
        self.finish(run, interrupt=True)
