"""`provision` runs again before every gateway has had its first start. The gateways run from copies."""
import os
import shutil
import subprocess

from live_plant import DEVICES, GATEWAYS, eventually
from test_budgets import BudgetTest


class LateFounders(BudgetTest):
    def setUp(self) -> None:
        super().setUp()
        self.folders = [self.scratch / name for name in GATEWAYS]

    def provision_again(self, *options: str, status: int = 0) -> str:
        """Gives the standard error."""
        done = subprocess.run([os.environ["PUNCTUAL"], "provision", self.plant, "--addresses", "addresses.toml",
                               "--state", "state", *options], cwd=self.scratch, capture_output=True, text=True)
        self.assertEqual(done.returncode, status, done.stderr)
        return done.stderr

    def install(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.scratch / name, ignore_errors=True)
            shutil.copytree(self.state / "gateways" / name, self.scratch / name)

    def run_briefly(self, *names: str, unheard: str) -> None:
        self.install(*names)
        running = [self.start("gateway", self.scratch / name) for name in names]
        eventually(lambda: f"has not heard from {unheard}." in self.provision_again())
        for gateway in running:
            self.finish(gateway, interrupt=True)

    def assert_nothing_is_lost(self) -> None:
        self.assertEqual(self.verdicts(), {"admitted"})
        for folder in self.folders:
            self.start("gateway", folder)
        eventually(lambda: self.start("history", "--access", self.state / "clients/operator", "PV-1.OUT").wait() == 0)

    def test_two_that_never_ran_spend_no_budget(self) -> None:
        self.run_briefly("GW-1", unheard="GW-2, GW-3")
        self.assertEqual(self.provision_again("--never-ran", "GW-2", "GW-3"), "")
        self.install("GW-2", "GW-3")
        self.assert_nothing_is_lost()

    def test_the_only_one_that_has_run_is_replaced_with_no_loss(self) -> None:
        self.run_briefly("GW-1", unheard="GW-2, GW-3")
        self.provision_again("--never-ran", "GW-2", "GW-3")
        self.install(*GATEWAYS)
        self.assert_nothing_is_lost()

    def test_one_that_never_ran_is_no_loss_beside_a_new_machine(self) -> None:
        self.run_briefly("GW-1", "GW-2", unheard="GW-3")
        self.provision_again("--never-ran", "GW-3")
        self.install("GW-1", "GW-3")
        self.assert_nothing_is_lost()

    def test_the_word_holds_for_one_command(self) -> None:
        self.run_briefly("GW-1", unheard="GW-2, GW-3")
        self.provision_again("--never-ran", "GW-2", "GW-3")
        self.provision_again()
        self.assertTrue((self.state / "gateways/GW-2/founded").exists())

    def test_a_false_word_hides_no_loss_that_a_controller_has_seen(self) -> None:
        self.install(*GATEWAYS)
        self.assertEqual(self.verdicts(), {"admitted"})
        self.provision_again("--recover", "--never-ran", *GATEWAYS)
        self.install(*GATEWAYS)
        self.assertEqual(self.verdicts(), {"unknown past"})

    def test_the_word_is_refused_where_it_is_known_to_be_wrong_or_cannot_hold(self) -> None:
        self.run_briefly("GW-1", unheard="GW-2, GW-3")
        self.assertIn("has run", self.provision_again("--never-ran", "GW-1", "GW-2", status=2))
        self.assertIn("no gateway", self.provision_again("--never-ran", "PT-1", status=2))
        (self.plant / "devices.csv").write_text(DEVICES.replace("GW-3", "GW-4"))
        addresses = self.scratch / "addresses.toml"
        addresses.write_text(addresses.read_text().replace("GW-3", "GW-4"))
        self.assertIn("renamed", self.provision_again("--recover", "--never-ran", "GW-2", status=2))
        self.assertTrue((self.state / "gateways/GW-2/founded").exists())
