"""The systemd unit, as far as it can be judged without systemd."""
import unittest

from program import SOURCE


class Unit(unittest.TestCase):
    def test_a_gateway_may_write_to_a_disk_of_its_own(self) -> None:
        lines = (SOURCE / "packaging/punctual-gateway@.service").read_text().splitlines()
        # By systemd.exec(5), `full` protects /usr, /boot and /etc, and `strict` every folder that is not named.
        self.assertEqual([line for line in lines if line.startswith(("ProtectSystem", "ReadOnlyPaths"))],
                         ["ProtectSystem=full"])
