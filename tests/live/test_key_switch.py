"""Gateways that crash as they switch to a new plant key leave no valve deaf."""
from pathlib import Path

from live_plant import GATEWAYS, eventually
from spread_plant import SpreadTest


class KeySwitch(SpreadTest):
    def store_a_switch_at_one_gateway(self) -> list[Path]:
        """Returns what keeps the others from storing it."""
        self.spread()
        eventually(lambda: "under the new key" in self.punctual("renew", "plant-key", "--watch", "4", status=1))
        self.copy("devices")
        # The next command uses up one version, and the one after that is the switch.
        switch = max(int(file.name.split("-")[1]) for file in self.state.glob("renewed.keys-*")) + 2
        obstacles = [self.machine(f"gateways/{name}/renewed.keys-{switch}") for name in GATEWAYS[1:]]
        for obstacle in obstacles:
            obstacle.mkdir()
        self.assertIn("has stored the keys", self.punctual("renew", "plant-key", "--watch", "15", status=1))
        return obstacles

    def crash_and_command_the_valve_through(self, *names: str) -> None:
        for gateway in self.gateways.values():
            gateway.kill()
            gateway.wait()
        for name in names:
            self.start_gateway(name)
        eventually(self.readings)
        self.punctual("send", "PV-1.OUT", "1")

    def outlast_the_old_key(self) -> None:
        """A device drops it 8 s after the first message under the new one."""
        self.punctual("watch", "--for", "12")

    def test_a_switch_of_keys_that_no_majority_has_stored_leaves_the_valves_their_old_key(self) -> None:
        self.store_a_switch_at_one_gateway()
        self.crash_and_command_the_valve_through(*GATEWAYS[1:])

    def test_so_does_one_that_its_only_holder_restarts_with(self) -> None:
        self.store_a_switch_at_one_gateway()
        self.crash_and_command_the_valve_through(*GATEWAYS)
        self.outlast_the_old_key()
        self.crash_and_command_the_valve_through(*GATEWAYS[1:])

    def test_the_gateways_finish_a_switch_of_keys_that_one_has_stored(self) -> None:
        for obstacle in self.store_a_switch_at_one_gateway():
            obstacle.rmdir()
        self.crash_and_command_the_valve_through("GW-1", "GW-2")
        self.outlast_the_old_key()
        self.crash_and_command_the_valve_through("GW-2", "GW-3")
        self.punctual("renew", "plant-key")
