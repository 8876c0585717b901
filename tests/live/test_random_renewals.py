"""Renewals and revocations in a seeded order, with killed commands, absent gateways and restored backups.

Nothing that is retired works after a success, and repeating a command ends with every sound part working.
PUNCTUAL_RENEWAL_SEED=N plays another seed. The seed fixes the steps and the faults, but not the timing.
"""
import os
import random
import shutil
import subprocess
import time
from pathlib import Path

from live_plant import GATEWAYS, eventually
from spread_plant import SpreadTest, takes_calls

COMMANDS = ("renew authority", "renew authority --stolen", "renew certificates", "renew plant-key",
            "credential dcs --revoke")
MOST_REPEATS = 6


def private_key(state: Path) -> str:
    return (state / "authority.pem").read_text().partition("END PRIVATE KEY")[0]


def key_version(folder: Path) -> int:
    versions = (file.name.rpartition("-")[2] for file in folder.glob("renewed.keys-*"))
    return max((int(version) for version in versions if version.isdigit()), default=0)


class RandomRenewals(SpreadTest):
    def succeeds(self, *words: str | Path) -> bool:
        done = subprocess.run([os.environ["PUNCTUAL"], *words], capture_output=True, text=True)
        print(*words, "exits with", done.returncode, done.stderr.strip())
        return done.returncode == 0

    def copy_what_was_renewed(self, command: str) -> None:
        if "plant-key" in command:
            for file in self.state.glob("devices/*.device"):
                shutil.copy(file, self.machine("devices"))
        elif "renew" in command:
            self.copy_credentials("air", "devices", *(name for name in GATEWAYS
                                                      if "--stolen" in command or name not in self.gateways))

    def play(self, command: str, draw: random.Random) -> None:
        words = command.split() + ["--watch", "5"] * ("renew" in command)
        absent = draw.choice([*GATEWAYS, None, None])
        if absent:
            self.stop_gateways(absent)
        print(f"{command}, without {absent}")
        first = self.start(*words)
        time.sleep(draw.choice([0.1, 5]) * draw.random())
        first.kill()
        done = first.wait() == 0
        self.back_up()
        if not done and draw.random() < 0.4:
            print("restored")
            self.restore(on_another_machine=True)
        for repeat in range(MOST_REPEATS):
            if absent and repeat == 2:
                self.start_gateway(absent)
            force = ["--force"] * ("authority" in command and absent is not None and repeat == 1)
            if done := done or self.succeeds(*words, *force):
                break
            self.copy_what_was_renewed(command)
        self.assertTrue(done, command)

    def assert_retired(self, clients: list[Path]) -> None:
        for client in clients:
            self.assertEqual([name for name in self.gateways if takes_calls(name, client)], [], client)

    def test_nothing_retired_works_and_every_sound_part_does(self) -> None:
        draw = random.Random(int(os.environ.get("PUNCTUAL_RENEWAL_SEED", "1")))
        self.spread()
        self.punctual("credential", "dcs", "--command")
        retired: list[Path] = []
        revoked = False
        least_key_version = 0
        for command in draw.sample(COMMANDS, len(COMMANDS)):
            before = Path(shutil.copytree(self.state / "clients/operator", self.scratch / command))
            self.play(command, draw)
            retired += [before] * ("authority" in command)
            revoked |= "--revoke" in command
            least_key_version = max(least_key_version, key_version(self.state))
            self.assert_retired(retired)
            if "plant-key" in command:
                self.copy_what_was_renewed(command)  # From now on, readings show that the new key is in force.

            # Nothing can replace the authority's key, so a backup without it is of no use.
            if draw.random() < 0.6 and private_key(self.scratch / "backup") == private_key(self.state):
                print("restored")
                self.restore(on_another_machine=True)
            for name in sorted(set(GATEWAYS) - set(self.gateways)):
                outcome = self.machine(f"gateways/{name}/restart.outcome")
                outcome.unlink(missing_ok=True)
                self.start_gateway(name)
                eventually(outcome.exists)
            eventually(self.readings)
            eventually(lambda: self.succeeds("send", "PV-1.OUT", "1"))
            self.assert_retired(retired)
            for name in GATEWAYS:
                self.assertTrue(takes_calls(name, self.state / "clients/operator"), name)
                eventually(lambda: key_version(self.machine(f"gateways/{name}")) >= least_key_version)
            if revoked:
                self.assertFalse(self.succeeds("send", "PV-1.OUT", "1", "--access", self.state / "clients/dcs"))
