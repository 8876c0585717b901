"""`sim --set mesh.NAME=VALUE` tries another value of one of the mesh's fitted constants."""
import json

from program import ProgramTest


class Fitted(ProgramTest):
    def delays(self, *options: str) -> object:
        return json.loads(self.punctual("sim", "plant", "--json", *options))["delay_ms"]

    def test_a_constant_reaches_the_scheduler_and_the_forwarding(self) -> None:
        self.punctual("init", "plant")
        usual = self.delays()
        self.assertEqual(self.delays("--set", "mesh.tree.hop_cost=0.1"), usual)
        for setting in "tree.window_slack=500", "upward.cost_of_chance=20", "downward.random_window_cost=90":
            self.assertNotEqual(self.delays("--set", f"mesh.{setting}"), usual, setting)

    def test_a_slip_is_named(self) -> None:
        self.punctual("init", "plant")
        for setting, cause in (("mesh.tree.hop_cots=1", "no constant"), ("mesh.tree.hop_cost=1x", "not a number"),
                               ("mesh.tree.hop_cost", "not a number"), ("mesh.tree.hop_cost=-1", "not a number")):
            self.assertIn(cause, self.punctual("sim", "plant", "--set", setting, status=2))
        self.punctual("run", "plant", "--set", "mesh.tree.hop_cost=1", status=2)
