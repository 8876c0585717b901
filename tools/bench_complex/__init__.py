"""The parts of complex_bench.py."""
