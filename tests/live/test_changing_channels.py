"""`punctual apply` changes the channels while a controller runs its loops."""
import os
import signal

from live_plant import ServingTest, children_of, eventually


class ChangingChannels(ServingTest):
    def list_channels(self, *channels: int) -> None:
        (self.plant / "plant.toml").write_text(f'name = "small"\n[radio]\nchannels = {list(channels)}\n')

    def test_no_flow_is_marked_and_a_device_with_its_old_file_finds_the_plant(self) -> None:
        self.list_channels(11, 12, 13, 14)
        run = self.run_plant()
        controller = self.start_controller()
        file = self.state / "devices/PT-1.device"
        old_file = file.read_bytes()

        self.list_channels(20, 25, 26)
        self.assertIn("would not find the plant", self.punctual("apply", self.plant, status=2))
        self.list_channels(14, 20, 25, 26)
        self.assertIn("~ channels [11, 12, 13, 14] -> [14, 20, 25, 26]", self.punctual("apply", self.plant))
        self.assertIn("Nothing has changed", self.punctual("apply", self.plant))
        self.assertIn("kept its place", self.punctual("restart", "GW-1"))
        self.assertEqual(self.changes_of_state(controller), set())

        self.assertNotEqual(file.read_bytes(), old_file)
        file.write_bytes(old_file)
        os.kill(children_of(run)["PT-1"], signal.SIGKILL)
        eventually(lambda: self.readings("PT-1"))

        self.list_channels(20, 25, 26)
        self.assertIn("would not find the plant", self.punctual("apply", self.plant, status=2))
        self.assertIn("-> [20, 25, 26]", self.punctual("apply", self.plant, "--files-copied", "--dry-run"))
