"""Debian's mosquitto on loopback."""
import shutil
import subprocess
from pathlib import Path
from unittest import TestCase

# mosquitto_sub ends its -W from a signal handler, which can deadlock. It has printed its messages by then.
SUBSCRIBE = ("timeout", "--signal=KILL", "15", "mosquitto_sub", "-h", "127.0.0.1")


def start_mosquitto(test: TestCase, folder: Path, port: int | str,
                    settings: str = "allow_anonymous true") -> subprocess.Popen[str]:
    """Returns once it listens. It ends with the test."""
    file = folder / "mosquitto.conf"
    # As root, it would otherwise change to a user who can't read the test's folder.
    file.write_text(f"listener {port} 127.0.0.1\nuser root\n{settings}\n")
    program = shutil.which("mosquitto") or "/usr/sbin/mosquitto"
    broker = test.enterContext(subprocess.Popen([program, "-c", file], stderr=subprocess.PIPE, text=True))
    test.addCleanup(broker.kill)
    assert broker.stderr
    test.assertTrue(any("running" in line for line in broker.stderr))
    return broker
