"""What `punctual opcua` runs. It is no interface for other programs."""
import json
import sys
from importlib import metadata

# The server builds on parts of asyncua that its other releases may change.
ASYNCUA_SERIES = "2.1."


def main(settings: str) -> int:
    """Takes the fields of `server.Settings` as JSON, and returns the command's exit status."""
    try:
        found = metadata.version("asyncua")
    except metadata.PackageNotFoundError:
        found = "none"
    if not found.startswith(ASYNCUA_SERIES):
        python = f"{sys.version_info.major}.{sys.version_info.minor}"
        print(f"punctual opcua needs asyncua {ASYNCUA_SERIES}*, and {sys.executable} has {found}. To install it:\n"
              f"  micromamba create -p DIR -c conda-forge python={python} 'asyncua={ASYNCUA_SERIES}*'\n"
              "Then give --python DIR/bin/python, or set PUNCTUAL_PYTHON to that.", file=sys.stderr)
        return 3
    from .server import Settings, run
    return run(Settings(**json.loads(settings)))
