#!/usr/bin/env python3
"""Times history, a backup and a disk's refill on three gateways with Marrowind's flows and filled stores."""
import argparse
import csv
import os
import re
import select
import shutil
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.request import urlopen

SOURCE = Path(__file__).resolve().parents[1]
GATEWAYS = ["GW-1", "GW-2", "GW-3"]


def write_plant(folder: Path) -> None:
    marrowind = SOURCE / "plants" / "marrowind"
    shutil.copytree(marrowind, folder)
    with (marrowind / "devices.csv").open() as text, (folder / "devices.csv").open("w") as kept:
        csv.writer(kept).writerows(row for row in csv.reader(text) if row[1] != "gateway" or row[0] in GATEWAYS)


def free_address(stack: ExitStack) -> str:
    holder = stack.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{holder.getsockname()[1]}"


def main_thread_s(process: int) -> float:
    return int(Path(f"/proc/{process}/task/{process}/schedstat").read_text().split()[0]) / 1e9


def measure(command: list[str | Path], gateways: list[int], patience_s: float) -> str:
    began, before = time.monotonic(), [main_thread_s(gateway) for gateway in gateways]
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0) as history:
        assert history.stdout
        lines, text = 0, b"more"
        while text and select.select([history.stdout], [], [], max(0, began + patience_s - time.monotonic()))[0]:
            text = history.stdout.read(1 << 20)
            lines += text.count(b"\n")
            if time.monotonic() > began + patience_s:
                break
        if text:
            history.kill()
        _, status, usage = os.wait4(history.pid, 0)
    took_s = time.monotonic() - began
    busiest = max(main_thread_s(gateway) - start for gateway, start in zip(gateways, before)) / took_s
    rows = max(0, lines - ("--json" not in command))
    end = "stopped" if text else f"exit {os.waitstatus_to_exitcode(status)}"
    return (f"{rows} rows in {took_s:.2f} s, {end}; {usage.ru_utime + usage.ru_stime:.1f} s of processor, "
            f"{usage.ru_maxrss // 1024} MB, {busiest:.0%} of a gateway's thread; "
            f"{rows / took_s:.0f} rows/s")


def refill_s(start: list[str | Path], metrics: str, patience_s: float) -> float:
    """Starts a gateway that has lost its disk, and waits until it has caught up."""
    began = time.monotonic()
    with subprocess.Popen([*start, "--metrics", metrics], stderr=subprocess.DEVNULL) as gateway:
        text = ""
        while not re.search(r"_caught_up\S* 1$", text, re.MULTILINE) and time.monotonic() < began + patience_s:
            time.sleep(0.05)
            with suppress(OSError), urlopen(f"http://{metrics}/metrics") as answer:
                text = answer.read().decode()
        took_s = time.monotonic() - began
        gateway.terminate()
    return took_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--punctual", type=Path, default=SOURCE / "build/bin/punctual")
    parser.add_argument("--fill-store", type=Path, default=SOURCE / "build/bin/fill_store")
    parser.add_argument("--seconds", type=int, default=390, help="of history, at 6,000 rows a second")
    parser.add_argument("--patience", type=float, default=30, help="seconds after which a command is stopped")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        write_plant(scratch / "plant")
        lines = [f'air = "{free_address(stack)}"', "[gateways]"]
        lines += [f'{name} = "{free_address(stack)}"' for name in GATEWAYS]
        (scratch / "addresses.toml").write_text("\n".join(lines))
        state = scratch / "state"
        subprocess.run([arguments.punctual, "provision", scratch / "plant", "--addresses", scratch / "addresses.toml",
                        "--state", state], check=True, stdout=subprocess.DEVNULL)
        (scratch / "disk").mkdir()
        rows = int(subprocess.check_output([arguments.fill_store, scratch / "disk", str(arguments.seconds)]))
        gateways = []
        for name in GATEWAYS:
            shutil.copytree(scratch / "disk", state / "gateways" / name / "disk", dirs_exist_ok=True)
        for name in GATEWAYS:
            start = [arguments.punctual, "gateway", state / "gateways" / name, "--adopt-disk"]
            gateway = stack.enter_context(subprocess.Popen(start, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            stack.callback(gateway.terminate)
            gateways.append(gateway.pid)
        time.sleep(5)
        print(f"{rows} rows are stored")
        with (scratch / "plant" / "flows.csv").open() as text:
            flows = [row["flow"] for row in csv.DictReader(text)]
        # In the filled store the first sends 19 readings a second, and the second one.
        for options in ("--kind status", "--kind readings --json", "--kind readings", flows[200], flows[400]):
            command = [arguments.punctual, "history", "--state", state, *options.split()]
            print(f"{options}: {measure(command, gateways, arguments.patience)}", flush=True)
        began = time.monotonic()
        saved = subprocess.check_output([arguments.punctual, "backup", "--state", state, scratch / "saved"], text=True)
        print(f"backup: {time.monotonic() - began:.2f} s,{saved.rsplit(':')[-1]}", end="")
        gateway.terminate()
        gateway.wait()
        shutil.rmtree(state / "gateways" / GATEWAYS[-1] / "disk")
        print(f"refill: {refill_s(start[:-1], free_address(stack), arguments.patience):.2f} s")


if __name__ == "__main__":
    main()
