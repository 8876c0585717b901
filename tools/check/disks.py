"""What can happen to a gateway's folder."""
import contextlib
import shutil
import sqlite3
import subprocess
from itertools import product
from pathlib import Path

from check.cast import Cast
from check.plan import BACKUP

BLOCK_BYTES = 4096


def put_back(copy: Path, folder: Path) -> None:
    """Keeps the folder itself, which may be a mount."""
    for entry in folder.iterdir():
        if entry.is_dir():
            shutil.rmtree(entry)
        else:
            entry.unlink()
    shutil.copytree(copy, folder, dirs_exist_ok=True)


def damage(disk: Path) -> None:
    """Zeroes two of the disk's blocks in the middle of the store."""
    file = disk / "store.sqlite"
    with contextlib.closing(sqlite3.connect(file)) as database:
        pages, = database.execute("PRAGMA page_count").fetchone()
        page_bytes, = database.execute("PRAGMA page_size").fetchone()
    with open(file, "r+b") as store:
        store.seek(pages // 2 * page_bytes)
        store.write(bytes(2 * BLOCK_BYTES))


def make_small(folder: Path, cleanup: contextlib.ExitStack) -> None:
    """Moves the folder onto a file system of its own, which can be filled without harm to anything else."""
    aside = shutil.copytree(folder, folder.with_name(f"{folder.name}.aside"))
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "none", folder], check=True)
    cleanup.callback(subprocess.check_call, ["umount", folder])
    put_back(aside, folder)


def fill(folder: Path) -> None:
    if not folder.is_mount():
        raise ValueError(f"{folder} shares its file system")
    with contextlib.suppress(OSError), open(folder / "filler", "ab", buffering=0) as filler:
        while filler.write(bytes(16 * BLOCK_BYTES)):
            pass


class Disks:
    """The folders of this machine's gateways, with their backups and images."""

    def __init__(self, cast: Cast) -> None:
        self.cast, self.copies = cast, cast.state / "backups"
        self.images: list[str] = []
        for gateway in cast.share.gateways:
            shutil.copytree(cast.folder(gateway), self.copies / "new_machine" / gateway)

    def back_up(self, gateway: str) -> None:
        """Only the first time, and while it is still."""
        if not (backup := self.copies / "backup" / gateway).exists():
            shutil.copytree(self.cast.folder(gateway), backup)

    def spoil(self, gateway: str, how: str) -> None:
        disk = self.cast.folder(gateway) / "disk"
        if how in ("empty", "old"):
            shutil.rmtree(disk)
        if how == "old":
            shutil.copytree(self.copies / "backup" / gateway / "disk", disk)
        elif how == "damaged":
            damage(disk)
        elif how in ("backup", "new_machine"):
            put_back(self.copies / how / gateway, disk.parent)

    def image(self, at_s: float) -> None:
        """Keeps what every disk holds while no gateway runs, so that no repair can cover for an early answer."""
        self.images.append(f"{at_s:.3f}")
        for gateway in self.cast.share.gateways:
            shutil.copytree(self.cast.folder(gateway) / "disk", self.copies / self.images[-1] / gateway)

    def read_images(self) -> None:
        for image, gateway in product(self.images, self.cast.share.gateways):
            self.list_rows(gateway, self.copies / image / gateway, self.cast.record / "disks" / image)

    def read_backup(self) -> None:
        """Restores what `punctual backup` made, as a drill, and lists the stores that this gives."""
        backup, plant, state = (self.cast.backups / name for name in (BACKUP, "plant", "state"))
        subprocess.run([self.cast.punctual, "restore", backup, plant, "--state", state, "--drill"], check=True,
                       stdout=subprocess.DEVNULL)
        for store in state.glob("gateways/*/disk/store.sqlite"):
            self.list_rows(store.parents[1].name, store.parent, self.cast.record / BACKUP)

    def list_rows(self, gateway: str, disk: Path, folder: Path) -> None:
        damaged = any(fault.disk == "damaged" and gateway in fault.devices for fault in self.cast.plan.faults)
        folder.mkdir(parents=True, exist_ok=True)
        with open(folder / f"{gateway}.csv", "w") as file:
            subprocess.run([self.cast.punctual, "stored", self.cast.state / "gateways" / gateway, "--disk", disk],
                           stdout=file, check=not damaged)
