"""What the commands write outlasts a power cut, on a disk that keeps only what was synced."""
import os
import re
import shutil
from pathlib import Path

from live_plant import LiveTest, ServingTest, eventually


def unsynced(trace: str) -> set[Path]:
    """The files with bytes, and the folders with entries, that no later call synced."""
    found: set[Path] = set()
    for call, arguments in re.findall(r"^(\w+)\((.*)\) += \d", trace, re.MULTILINE):
        if call in ("mkdir", "rename"):
            paths = [Path(path) for path in re.findall('"(.*?)"', arguments)]
            found.add(paths[-1].parent)
            if paths[0] in found:
                found = found - {paths[0]} | {paths[-1]}
        else:
            file = {Path(re.findall("<(.*?)>", arguments)[0])}
            found = found - file if "sync" in call else found | file
    return found


class ProvisionSyncs(LiveTest):
    def test_a_new_plants_folder_is_on_the_disk(self) -> None:
        state = self.scratch / "new" / "state"
        trace = self.scratch / "trace"
        self.call("strace", "-y", "-s", "0", "-o", trace,
                  "-e", "trace=mkdir,rename,write,pwrite64,writev,fsync,fdatasync",
                  os.environ["PUNCTUAL"], "provision", self.plant, "--state", state,
                  "--addresses", self.write_addresses())
        self.assertIn("PT-1.device", trace.read_text())
        self.assertEqual({path for path in unsynced(trace.read_text()) if path.is_relative_to(self.scratch)}, set())


class ClientSyncs(ServingTest):
    def test_a_clients_note_of_added_gateways_is_on_the_disk(self) -> None:
        self.run_plant()
        access = shutil.copytree(self.state / "clients/operator", self.scratch / "access")
        with open(self.plant / "devices.csv", "a") as devices:
            devices.write("GW-4,gateway,5,10\n")
        self.punctual("apply", self.plant, "--watch", "6")
        trace = self.scratch / "trace"
        self.call("strace", "-ff", "-y", "-s", "0", "-o", trace,
                  "-e", "trace=rename,write,pwrite64,fsync,fdatasync",
                  os.environ["PUNCTUAL"], "watch", "--for", "2", "--access", access)
        writer = next(text for file in self.scratch.glob("trace.*") if "added-gateways" in (text := file.read_text()))
        self.assertEqual({path for path in unsynced(writer) if path.is_relative_to(access)}, set())

    def test_a_device_syncs_the_copied_file_of_a_new_key(self) -> None:
        self.run_plant("--without", "PV-1")
        field = shutil.copytree(self.state / "devices", self.scratch / "field")
        trace = self.scratch / "trace"
        trace.touch()
        self.start("-D", "-f", "--seccomp-bpf", "-y", "-o", trace, "-e", "trace=fsync",
                   os.environ["PUNCTUAL"], "devices", field, "PV-1", program=Path("strace"))
        eventually(lambda: "under the new key" in self.punctual("renew", "plant-key", "--watch", "4", status=1))
        shutil.copy(self.state / "devices/PV-1.device", field)
        eventually(lambda: "PV-1.device" in trace.read_text())
