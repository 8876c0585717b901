"""Drives client.js. `tools/install-opcua` puts its library, and the server's, into the build folder."""
import json
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

PACKAGES = Path(os.environ["PUNCTUAL_BUILD"]) / "opcua"
PYTHON = PACKAGES / "python/bin/python"


class Client:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.process = subprocess.Popen(["node", Path(__file__).with_name("client.js")], text=True,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
                                        env=os.environ | {"NODE_PATH": str(PACKAGES / "node_modules")})

    def __call__(self, do: str, **fields: Any) -> Any:
        """Raises ConnectionError with the library's message."""
        assert self.process.stdin and self.process.stdout
        print(json.dumps({"do": do, **fields}), file=self.process.stdin, flush=True)
        answer = json.loads(next(line for line in self.process.stdout if line.startswith("="))[1:])
        if "error" in answer:
            raise ConnectionError(answer["error"])
        return answer["result"]

    def connect(self, port: int, mode: str = "SignAndEncrypt") -> None:
        self("connect", url=f"opc.tcp://127.0.0.1:{port}", folder=str(self.folder), mode=mode)

    def give_certificate(self, to: Path) -> Path:
        """It has one from its first try to connect."""
        return Path(shutil.copy(self.folder / "own/certs/client_certificate.pem", to))

    def close(self) -> None:
        self.process.kill()
        self.process.communicate()
