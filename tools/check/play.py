"""Plays a plan on a stage, and writes down when each fault really began and ended."""
import json
import resource
import shutil
import signal
import subprocess
import time
from dataclasses import asdict, replace
from pathlib import Path

from check import disks
from check.plan import HALF_BLIND, PROBER, REVOKED, SEATS, SWEEPER, Fault
from check.stage import Stage

DRAIN_S = 3
RECORD_VERSION = 3
SIGNALS = {"pause": signal.SIGSTOP, "stop": signal.SIGTERM, "restart": signal.SIGUSR2}


class Player:
    def __init__(self, stage: Stage, own_gateways: bool) -> None:
        self.stage, self.own_gateways = stage, own_gateways
        self.backups = stage.state / "backups"
        self.images: list[tuple[str, float]] = []
        self.failed: list[str] = []

    def folder(self, gateway: str) -> Path:
        return self.stage.state / "gateways" / gateway

    def disk(self, gateway: str) -> Path:
        return self.folder(gateway) / "disk"

    def image_all(self) -> None:
        """Keeps what every disk holds while no gateway runs, so that no repair can cover for an early answer."""
        at_s = self.stage.now()
        for gateway in self.stage.gateways:
            shutil.copytree(self.disk(gateway), self.backups / f"{at_s:.3f}" / gateway)
            self.images.append((gateway, at_s))

    def read_images(self) -> None:
        damaged = {name for fault in self.stage.plan.faults if fault.disk == "damaged" for name in fault.devices}
        for gateway, at_s in self.images:
            folder = self.stage.record / "disks" / f"{at_s:.3f}"
            folder.mkdir(parents=True, exist_ok=True)
            with open(folder / f"{gateway}.csv", "w") as file:
                subprocess.run([self.stage.programs / "punctual", "stored", self.disk(gateway).parent, "--disk",
                                self.backups / folder.name / gateway], stdout=file, check=gateway not in damaged)

    def spoil(self, gateway: str, disk: str) -> None:
        if disk in ("empty", "old"):
            shutil.rmtree(self.disk(gateway))
        if disk == "old":
            shutil.copytree(self.backups / gateway / "disk", self.disk(gateway))
        elif disk == "damaged":
            disks.damage(self.disk(gateway))
        elif disk == "backup":
            disks.put_back(self.backups / gateway, self.folder(gateway))
        elif disk == "new_machine":
            disks.put_back(self.backups / "provisioned" / gateway, self.folder(gateway))

    def begin(self, fault: Fault) -> float:
        if fault.type in SIGNALS:
            self.stage.send(fault.devices, SIGNALS[fault.type])
        elif fault.type == "unwritable":
            self.stage.limit_files(fault.devices[0], 0)
        elif fault.type == "full":
            disks.fill(self.folder(fault.devices[0]))
        elif fault.type == "revoke":
            (self.folder(self.stage.gateways[0]) / "revoked.txt").write_text("\n".join(fault.devices))
        else:
            self.failed += self.stage.failed()  # The kill would hide it.
            self.stage.kill(fault.devices)
        began = self.stage.now()
        gateways = [name for name in fault.devices if name in self.stage.gateways]
        if gateways == self.stage.gateways:
            self.image_all()
        for gateway in gateways:
            self.spoil(gateway, fault.disk)
        return began

    def end(self, fault: Fault) -> float:
        for gateway in set(fault.devices) & set(self.stage.gateways) if fault.type == "pause" else ():
            if not (self.backups / gateway).exists():
                shutil.copytree(self.folder(gateway), self.backups / gateway)  # It is still, so this is its backup.
        if fault.type == "stop":
            self.failed += [f"{name} did not stop cleanly"
                            for name in fault.devices if self.stage.running[name].poll() != 0]
            self.stage.kill(fault.devices)
        ended = self.stage.now()
        if fault.type == "pause":
            self.stage.send(fault.devices, signal.SIGCONT)
        elif fault.type == "unwritable":
            self.stage.limit_files(fault.devices[0], resource.RLIM_INFINITY)
        elif fault.type == "full":
            (self.folder(fault.devices[0]) / "filler").unlink()
        elif fault.type in ("power_off", "stop"):
            for name in fault.devices:
                self.stage.start(name)
        return ended

    def play_faults(self) -> list[Fault]:
        faults = [fault for fault in self.stage.plan.faults
                  if not fault.on_the_air() and (self.own_gateways or fault.devices[0] not in self.stage.gateways)]
        began: dict[int, float] = {}
        played = []
        for due, index in sorted((fault.at_s + after, index) for index, fault in enumerate(faults)
                                 for after in (0, fault.for_s)):
            self.stage.wait_until(due)
            fault = faults[index]
            if index in began:
                played.append(replace(fault, at_s=began[index], for_s=self.end(fault) - began[index]))
            else:
                began[index] = self.begin(fault)
                print(f"{began[index]:6.1f} s  {fault.type} for {fault.for_s:.1f} s, disk {fault.disk}:",
                      *fault.devices, flush=True)
        return played

    def played_by_the_air(self, zero_unix_s: float) -> list[Fault]:
        """The air's own 0 is between the run's and when it made its socket, so these are the spans that are sure."""
        late_s = (self.stage.state / "air" / "air.sock").stat().st_ctime - zero_unix_s
        return [replace(fault, at_s=fault.at_s + late_s, for_s=fault.for_s - late_s)
                for fault in filter(Fault.on_the_air, self.stage.plan.faults)]

    def play(self) -> None:
        stage = self.stage
        for gateway in stage.gateways if self.own_gateways else ():
            shutil.copytree(self.folder(gateway), self.backups / "provisioned" / gateway)
        revoked = [REVOKED] if any(fault.type == "revoke" for fault in stage.plan.faults) else []
        stage.wait_until(0)
        zero_unix_s = time.time() - stage.now()
        for name in ["air", *(stage.gateways if self.own_gateways else []), *SEATS, PROBER, HALF_BLIND, *revoked,
                     *stage.devices]:
            stage.start(name)
        processes = len(stage.running)
        print(f"{stage.now():6.1f} s  {processes} processes started", flush=True)
        played = self.play_faults() + self.played_by_the_air(zero_unix_s)
        stage.wait_until(stage.plan.stop_s + DRAIN_S)
        failed = self.failed + stage.failed()
        stage.kill([*SEATS, *stage.devices, "air"])
        stage.start(SWEEPER)
        stage.running[SWEEPER].wait()
        failed += stage.failed()
        stage.close()
        if self.own_gateways:
            self.image_all()
            self.read_images()
        run = {"version": RECORD_VERSION, "zero_unix_s": zero_unix_s, "processes": processes,
               "failed": sorted(set(failed)), "plan": asdict(replace(stage.plan, faults=played))}
        (stage.record / "run.json").write_text(json.dumps(run, indent=1))
