"""Plays this machine's share of a plan, and writes down when each fault really began and ended."""
import json
import resource
import signal
import subprocess
from dataclasses import asdict, replace

from check import disks
from check.changes import CLOSING_APPLY, Lists
from check.plan import BACKUP, SEATS, SWEEPER, Fault
from check.stage import Stage

DRAIN_S = 3
# How long gateways on other machines stay for the last historian.
SWEEP_S = 90
# They hold a partition for this much longer at each end, so that it surely lasts as the field's machine says.
CLOCKS_APART_S = 0.1
RECORD_VERSION = 4
SIGNALS = {"pause": signal.SIGSTOP, "stop": signal.SIGTERM, "restart": signal.SIGUSR2}


class Player:
    def __init__(self, stage: Stage) -> None:
        self.stage, self.cast, self.plan, self.share = stage, stage.cast, stage.cast.plan, stage.cast.share
        self.disks = disks.Disks(self.cast)
        self.lists = Lists(self.cast.plant)
        self.partitions: list[Fault] = []
        self.failed: list[str] = []
        self.zero_unix_s = self.cast.zero_unix_s

    def own_faults(self) -> list[Fault]:
        def is_here(name: str) -> bool:
            return name in self.share.gateways if name in self.cast.all_gateways else self.share.field

        own = []
        for fault in self.plan.faults:
            if fault.type == "partition":
                margin = 0 if self.share.field else CLOCKS_APART_S
                own.append(replace(fault, at_s=fault.at_s - margin, for_s=fault.for_s + 2 * margin))
            elif fault.type == "revoke":
                own += [fault] * is_here(self.cast.all_gateways[0])
            elif not fault.on_the_air() and fault.type != "take_over" and any(map(is_here, fault.devices)):
                own.append(replace(fault, devices=list(filter(is_here, fault.devices))))
        return own

    def set_partitions(self, partitions: list[Fault]) -> None:
        before, after = self.cast.relays.cut_by(self.partitions), self.cast.relays.cut_by(partitions)
        self.stage.send(list(after - before), signal.SIGSTOP)
        self.stage.send(list(before - after), signal.SIGCONT)
        self.partitions = partitions

    def apply_of(self, fault: Fault) -> str:
        return next(name for name, planned in self.cast.applies.items() if planned == fault)

    def begin(self, fault: Fault) -> float:
        if fault.type in SIGNALS:
            self.stage.send(fault.devices, SIGNALS[fault.type])
        elif fault.type == "partition":
            self.set_partitions([*self.partitions, fault])
        elif fault.type == "unwritable":
            self.stage.limit_files(fault.devices[0], 0)
        elif fault.type == "full":
            disks.fill(self.cast.folder(fault.devices[0]))
        elif fault.type == "revoke":
            (self.cast.folder(self.cast.all_gateways[0]) / "revoked.txt").write_text("\n".join(fault.devices))
        elif fault.type == "power_off":
            self.failed += self.stage.failed()  # The kill would hide it.
            self.stage.kill(fault.devices)
        began = self.stage.now()
        if fault.type == "apply":
            self.lists.edit(fault)
            self.lists.write(self.cast.folder("plant"))
            self.stage.start(self.apply_of(fault))
        elif fault.type == "backup":
            self.stage.start(BACKUP)
        if any(planned.at_s == fault.at_s and planned.devices == self.cast.all_gateways
               for planned in self.plan.faults):
            self.disks.image(fault.at_s)
        for gateway in set(fault.devices) & set(self.share.gateways):
            self.disks.spoil(gateway, fault.disk)
        return began

    def end(self, fault: Fault) -> float:
        for gateway in set(fault.devices) & set(self.share.gateways) if fault.type == "pause" else ():
            self.disks.back_up(gateway)
        if fault.type == "stop":
            self.failed += [f"{name} did not stop cleanly"
                            for name in fault.devices if self.stage.running[name].poll() != 0]
            self.stage.kill(fault.devices)
        ended = self.stage.now()
        if fault.type == "pause":
            self.stage.send(fault.devices, signal.SIGCONT)
        elif fault.type == "partition":
            self.set_partitions([other for other in self.partitions if other is not fault])
        elif fault.type == "unwritable":
            self.stage.limit_files(fault.devices[0], resource.RLIM_INFINITY)
        elif fault.type == "full":
            (self.cast.folder(fault.devices[0]) / "filler").unlink()
        elif fault.type == "apply":
            # It has done all that is judged here once it waits for the mesh's new key. It says so when it is stopped.
            if "Waiting for the mesh to take a hop key" in self.cast.log(self.apply_of(fault)).read_text():
                self.stage.stop(self.apply_of(fault))
            self.stage.kill([self.apply_of(fault)])
            ended = self.cast.output(self.apply_of(fault)).stat().st_mtime - self.zero_unix_s  # It prints as it ends.
        elif fault.type in ("power_off", "stop"):
            for name in fault.devices:
                self.stage.start(name)
        return ended

    def play_faults(self) -> list[Fault]:
        faults = self.own_faults()
        begun: dict[int, Fault] = {}
        played = []
        for due, index in sorted((due, index) for index, fault in enumerate(faults)
                                 for due in (fault.at_s, fault.end_s)):
            self.stage.wait_until(due)
            fault = faults[index]
            if index in begun:
                played.append(replace(begun[index], for_s=self.end(fault) - begun[index].at_s))
            else:
                before, began = self.stage.now(), self.begin(fault)
                begun[index] = replace(fault, at_s=began, took_s=began - before)
                print(f"{began:6.1f} s  {fault.change or fault.type} for {fault.for_s:.1f} s:", *fault.devices,
                      *fault.sides, *[f"(disk {fault.disk})"] * (fault.disk != "kept"), flush=True)
        return [fault for fault in played if self.share.field or fault.type != "partition"]

    def played_by_the_air(self) -> list[Fault]:
        """The air's own 0 is between the run's and when it made its socket, so these are the spans that are sure."""
        late_s = (self.cast.state / "air" / "air.sock").stat().st_ctime - self.zero_unix_s
        return [replace(fault, at_s=fault.at_s + late_s, for_s=fault.for_s - late_s)
                for fault in filter(Fault.on_the_air, self.plan.faults)]

    def apply_again(self) -> None:
        """If the last `apply` was stopped, one more shows whether the mesh has taken its new key by now."""
        for name in list(self.cast.applies)[-1:]:
            if "unfinished" in self.cast.output(name).read_text():
                with open(self.cast.record / CLOSING_APPLY, "w") as file:
                    subprocess.run([*self.cast.command(name, 1), "--wait=3"], stdout=file)

    def sweep(self) -> None:
        self.stage.kill([*SEATS, *self.cast.devices, "air"])
        self.stage.start(SWEEPER)
        self.stage.running[SWEEPER].wait()
        if self.plan.bridged:
            with open(self.cast.record / "bridges" / "registers.csv", "w") as file:
                subprocess.run([self.cast.punctual, "modbus", "--map", "--access", self.cast.operator], stdout=file,
                               check=True)

    def play(self) -> None:
        stage = self.stage
        stage.wait_until(0)
        for name in self.cast.at_the_start():
            stage.start(name)
        processes = len(stage.running)
        print(f"{stage.now():6.1f} s  {processes} processes started", flush=True)
        played = self.play_faults()
        stage.wait_until(self.plan.stop_s + DRAIN_S)
        failed = self.failed + stage.failed()
        if self.share.field:
            played += self.played_by_the_air() + self.plan.of_type("take_over")
            self.apply_again()
            self.sweep()
        else:
            stage.wait_until(self.plan.stop_s + DRAIN_S + SWEEP_S)
        failed += stage.failed()
        backup_status = stage.running[BACKUP].wait() if BACKUP in stage.running else None
        stage.close()
        if backup_status in (0, 1):
            self.disks.read_backup()
        self.disks.image(self.plan.stop_s + DRAIN_S)
        self.disks.read_images()
        run = {"version": RECORD_VERSION, "zero_unix_s": self.zero_unix_s, "processes": processes,
               "backup_status": backup_status,
               "failed": sorted(set(failed)), "plan": asdict(replace(self.plan, faults=played))}
        name = "run" if self.share.field else f"run-{self.share.gateways[0]}"
        (self.cast.record / f"{name}.json").write_text(json.dumps(run, indent=1))
