"""A gateway's state, as the commands show it."""
import json
import os
import shutil
import signal

from live_plant import ServingTest, children_of, eventually


class GatewayStates(ServingTest):
    def test_watch_and_history_name_a_lost_gateway_for_as_long_as_it_is_lost(self) -> None:
        run = self.run_plant()
        self.start_controller()
        watch = self.start("watch", "--status", "--json", "--for", "60")
        assert watch.stdout
        events = (event for event in map(json.loads, watch.stdout) if event.get("gateway") == "GW-2")
        self.assertEqual(next(events)["state"], "working")

        gateway = children_of(run)["GW-2"]
        os.kill(gateway, signal.SIGSTOP)
        try:
            next(event for event in events if event["state"] == "lost")
            # One that joins later is told too.
            self.assertRegex(self.punctual("watch", "--status", "--for", "6"), r"GW-2 +is lost: GW-2 does not answer")
        finally:
            os.kill(gateway, signal.SIGCONT)
        next(event for event in events if event["state"] == "working")

        def kept() -> list[str] | None:
            states = [row["state"] for row in self.attempt("history", "GW-2", "--kind", "gateways")]
            return states if "lost" in states and states[-1] == "working" else None

        self.assertEqual(eventually(kept).count("lost"), 1)
        self.assertIn("is a gateway", self.punctual("history", "PT-1", "--kind", "gateways", status=2))

    def test_a_watcher_that_is_revoked_does_not_blame_the_gateways(self) -> None:
        self.run_plant()
        access = shutil.copytree(self.punctual("credential", "hmi").strip(), self.scratch / "hmi")
        watch = self.start("watch", "PT-1.PV", "--access", access, "--status", "--json", "--for", "60")
        assert watch.stdout
        events = map(json.loads, watch.stdout)
        next(event for event in events if event["state"] == "admitted")
        self.punctual("credential", "hmi", "--revoke")
        waiting = {"GW-1", "GW-2", "GW-3", "PT-1.PV"}
        while waiting:
            event = next(events)
            self.assertIn("has been revoked", event["reason"])
            waiting.discard(event["flow"] or event["gateway"])
