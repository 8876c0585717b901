"""Starts the processes of one host, and kills the gateway that is to die there."""
import json
import subprocess
import sys
import time
from pathlib import Path

from .layout import Layout, Part


def issue_credentials(program: Path, folder: Path, layout: Layout) -> None:
    areas = {area: {"gateways": layout.addresses_of(area), "clients": layout.clients_of(area)} for area in layout.names}
    subprocess.run([program, json.dumps({"role": "authority", "folder": str(folder), "areas": areas})], check=True)


def sleep_until(unix_s: float) -> None:
    time.sleep(max(unix_s - time.time(), 0))


def run_host(program: Path, folder: Path, host: str, zero: float, data: Path, out: Path) -> bool:
    """Returns whether all its processes ended well. After a power cut, call it again: gateways keep their disks."""
    layout = Layout.read(folder)
    parts = {part.name: part for part in layout.parts() if part.host == host}
    if not parts:
        raise ValueError(f"{folder} has nothing for the host {host}")
    out.mkdir(parents=True, exist_ok=True)
    # A copy may have lost its modes, and a credential that others can read is refused.
    for credential in folder.glob("**/credential.pem"):
        credential.chmod(0o600)

    def start(part: Part) -> subprocess.Popen[bytes]:
        orders = part.orders | {"zero_unix_s": zero, "access": str(folder / part.access),
                                "data": str(data / part.name), "report": str(out / f"{part.name}.json")}
        # Linux shares the cores between sessions first, and a service has its own.
        return subprocess.Popen([program, json.dumps(orders)], start_new_session=True)

    gateways = [name for name, part in parts.items() if part.orders["role"] == "gateway"]
    running = {name: start(parts[name]) for name in gateways}
    try:
        sleep_until(zero)
        running |= {name: start(part) for name, part in parts.items() if name not in running}
        victim, dead = layout.kill
        if victim in running and dead and time.time() < zero + dead.start:
            sleep_until(zero + dead.start)
            running[victim].kill()
            running[victim].wait()
            sleep_until(zero + dead.stop)
            running[victim] = start(parts[victim])
        if len(parts) == len(layout.parts()):
            running["historian"].wait()
            for name in gateways:
                running[name].terminate()
        failed = [f"{name} ({process.returncode})" for name, process in running.items() if process.wait() != 0]
    finally:
        for process in running.values():
            process.kill()
    if failed:
        print(f"these did not end well: {', '.join(failed)}", file=sys.stderr)
    return not failed
