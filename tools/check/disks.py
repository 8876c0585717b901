"""What can happen to a gateway's folder."""
import contextlib
import shutil
import sqlite3
import subprocess
from pathlib import Path

PAGE_BYTES = 4096


def put_back(copy: Path, folder: Path) -> None:
    """Keeps the folder itself, which may be a mount."""
    for entry in folder.iterdir():
        if entry.is_dir():
            shutil.rmtree(entry)
        else:
            entry.unlink()
    shutil.copytree(copy, folder, dirs_exist_ok=True)


def damage(disk: Path) -> None:
    """Zeroes two pages in the middle of the store."""
    file = disk / "store.sqlite"
    with contextlib.closing(sqlite3.connect(file)) as database:
        pages, = database.execute("PRAGMA page_count").fetchone()
    with open(file, "r+b") as store:
        store.seek(pages // 2 * PAGE_BYTES)
        store.write(bytes(2 * PAGE_BYTES))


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
        while filler.write(bytes(16 * PAGE_BYTES)):
            pass
