"""What a controller may promise after the gateways have lost their disks, or have only failed to start."""
import json
import shutil
import socket

from live_plant import FLOWS, GATEWAYS, LiveTest


class BudgetTest(LiveTest):
    def setUp(self) -> None:
        super().setUp()
        self.state = self.provision()
        self.folders = [self.state / "gateways" / name for name in GATEWAYS]
        self.start("air", self.plant, "--folder", self.state / "air")
        self.start("devices", self.state / "devices")

    def verdicts(self) -> set[str]:
        """Starts the gateways and a controller, and kills them once each sensor is admitted or refused for its past."""
        running = [self.start("gateway", folder) for folder in self.folders]
        running.append(self.start("controller", "--json", "--access", self.state / "clients/operator"))
        assert running[-1].stdout
        found: dict[str, str] = {}
        while len(found) < FLOWS.count(",up,"):
            event = json.loads(running[-1].stdout.readline())
            if not str(event.get("flow")).endswith(".PV"):
                continue
            if event.get("state") == "admitted":
                found[event["flow"]] = "admitted"
            elif "was lost" in event.get("reason", ""):
                found[event["flow"]] = "unknown past"
        for process in reversed(running):
            process.kill()
            process.wait()
        return set(found.values())


class Budgets(BudgetTest):
    def test_budgets_outlast_a_power_cut_but_not_the_disks(self) -> None:
        self.assertEqual(self.verdicts(), {"admitted"})
        self.assertEqual(self.verdicts(), {"admitted"})
        for folder in self.folders:
            shutil.rmtree(folder / "disk")
        self.assertEqual(self.verdicts(), {"unknown past"})

    def test_first_starts_that_fail_cost_a_new_plant_nothing(self) -> None:
        (self.scratch / "file").touch()
        with socket.create_server(("127.0.0.1", 0)) as taken:
            for folder in self.folders:
                for mistake in ("--disk", str(self.scratch / "file/disk")), ("--metrics", str(taken.getsockname()[1])):
                    self.assertNotEqual(self.start("gateway", folder, *mistake).wait(), 0)
        self.assertEqual(self.verdicts(), {"admitted"})
