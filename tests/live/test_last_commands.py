"""However a controller is told to stop, its commands in flight get their rows."""
import os
import signal
import time

from live_plant import FLOWS, ServingTest, children_of


class LastCommands(ServingTest):
    def setUp(self) -> None:
        super().setUp()
        (self.plant / "flows.csv").write_text(FLOWS.replace("down,250,500", "down,100,20000"))
        run = self.run_plant()
        self.controller = self.start_controller()
        self.air = children_of(run)["air"]

    def hold_commands(self) -> None:
        """With the air frozen, no command ends before the controller does."""
        os.kill(self.air, signal.SIGSTOP)
        self.addCleanup(os.kill, self.air, signal.SIGCONT)
        time.sleep(1)

    def assert_unknown_outcomes_are_kept(self, status: int) -> None:
        self.assertEqual(self.controller.wait(), status)
        self.assertIn("unknown", {row["outcome"] for row in self.attempt("history", "--kind=commands", "PV-1.OUT")})

    def test_after_a_second_signal(self) -> None:
        self.hold_commands()
        for _ in range(2):
            self.controller.send_signal(signal.SIGTERM)
            time.sleep(0.1)
        self.assert_unknown_outcomes_are_kept(0)

    def test_when_its_output_is_no_longer_read(self) -> None:
        self.hold_commands()
        assert self.controller.stdout
        self.controller.stdout.close()
        self.controller.send_signal(signal.SIGINT)
        self.assert_unknown_outcomes_are_kept(3)
