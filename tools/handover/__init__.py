"""The parts of tools/check_handovers.py."""
