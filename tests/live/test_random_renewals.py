"""Renewals and revocations in a seeded order, with killed commands, absent gateways and restored backups.

Nothing that is retired works after a success, and repeating a command ends with every sound part working.
PUNCTUAL_RENEWAL_SEED=N plays another seed. The seed fixes the steps and the faults, but not the timing.
"""
import os
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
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

    def play(self, command: str, draw: random.Random) -> str | None:
        """Returns the gateway that was off, unless it has itself confirmed a new authority."""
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
        return None if "authority" in command and absent in self.gateways else absent

    def assert_retired(self, clients: list[Path], but_at: str | None) -> None:
        for client in clients:
            self.assertEqual([name for name in self.gateways if name != but_at and takes_calls(name, client)], [])
        with ThreadPoolExecutor() as pool:
            commands = pool.map(lambda client: self.succeeds("send", "PV-1.OUT", "1", "--access", client), clients)
            readings = pool.map(lambda client: self.readings("--access", client), clients)
        self.assertFalse(any(commands))
        self.assertFalse(any(readings))

    def assert_learns(self, gateway: str, retired: list[Path], least_key_version: int) -> None:
        """One that has just started takes old certificates until it hears a peer, but serves nobody until then."""
        eventually(self.machine(f"gateways/{gateway}/restart.outcome").exists)
        eventually(lambda: not any(takes_calls(gateway, client) for client in retired))
        self.assertTrue(takes_calls(gateway, self.state / "clients/operator"), gateway)
        eventually(lambda: key_version(self.machine(f"gateways/{gateway}")) >= least_key_version)

    def start_gateway(self, name: str) -> None:
        self.machine(f"gateways/{name}/restart.outcome").unlink(missing_ok=True)
        super().start_gateway(name)

    def restore_gateway(self, name: str) -> None:
        """From the folder that it was first given, with its present credential."""
        self.stop_gateways(name)
        credential = shutil.copy(self.machine(f"gateways/{name}/credential.pem"), self.scratch)
        shutil.rmtree(self.machine(f"gateways/{name}"))
        shutil.copytree(self.scratch / "first/gateways" / name, self.machine(f"gateways/{name}"))
        shutil.copy(credential, self.machine(f"gateways/{name}"))

    def flows_heard(self) -> set[str]:
        return {reading["flow"] for reading in self.readings()}

    def assert_first_key_is_retired(self) -> None:
        shutil.copy(self.scratch / "first/devices/PT-3.device", self.machine("devices"))
        eventually(lambda: all(self.flows_heard() == {"PT-1.PV", "PT-2.PV"} for _ in range(3)))
        self.copy_what_was_renewed("plant-key")
        eventually(lambda: "PT-3.PV" in self.flows_heard())

    def assert_sound(self, retired: list[Path], least_key_version: int, revoked: bool) -> None:
        eventually(lambda: len(self.flows_heard()) == 3)
        eventually(lambda: self.succeeds("send", "PV-1.OUT", "1"))
        for name in GATEWAYS:
            self.assert_learns(name, retired, least_key_version)
            # Once the authority is renewed, the client is refused for its certificate too.
            eventually(lambda: not revoked or b"dcs" in self.machine(f"gateways/{name}/folder.mark").read_bytes())
        if revoked:
            self.assertFalse(self.succeeds("send", "PV-1.OUT", "1", "--access", self.state / "clients/dcs"))

    def test_nothing_retired_works_and_every_sound_part_does(self) -> None:
        draw = random.Random(int(os.environ.get("PUNCTUAL_RENEWAL_SEED", "1")))
        self.spread()
        self.punctual("credential", "dcs", "--command")
        shutil.copytree(self.state, self.scratch / "first")
        retired: list[Path] = []
        revoked = False
        least_key_version = 0
        for command in [*draw.sample(COMMANDS, len(COMMANDS)), "renew hop-key"]:
            before = Path(shutil.copytree(self.state / "clients/operator", self.scratch / command))
            absent = self.play(command, draw)
            retired += [before] * ("authority" in command)
            revoked |= "--revoke" in command
            least_key_version = max(least_key_version, key_version(self.state))
            self.assert_retired(retired, but_at=absent)
            if "plant-key" in command:
                self.copy_what_was_renewed(command)  # From now on, readings show that the new key is in force.

            # Nothing can replace the authority's key, so a backup without it is of no use.
            if draw.random() < 0.6 and private_key(self.scratch / "backup") == private_key(self.state):
                print("restored")
                self.restore(on_another_machine=True)
            for name in sorted(set(GATEWAYS) - set(self.gateways)):
                self.start_gateway(name)
                eventually(self.machine(f"gateways/{name}/restart.outcome").exists)
                self.assert_retired(retired, but_at=name)
            self.assert_sound(retired, least_key_version, revoked)

        restored = draw.choice(GATEWAYS)
        self.restore_gateway(restored)
        self.start_gateway(restored)
        self.assert_sound(retired, least_key_version, revoked)
        self.assert_first_key_is_retired()
