#!/usr/bin/python3
"""Simulates a plant's control loops, plots their error, and prints a table of the scored seconds."""
import argparse
import csv
import math
import subprocess
import tomllib
from pathlib import Path

from matplotlib.figure import Figure

SOURCE = Path(__file__).resolve().parents[2]
Columns = dict[str, list[float]]


def simulate(args: argparse.Namespace) -> Columns:
    done = subprocess.run([args.program, args.plant, args.scenario], stdout=subprocess.PIPE, text=True)
    if done.returncode:
        raise SystemExit(done.returncode)
    header, *rows = csv.reader(done.stdout.splitlines())
    return {name: [float(row[i]) for row in rows] for i, name in enumerate(header)}


def between(columns: Columns, start_s: float, end_s: float) -> Columns:
    rows = [i for i, t_s in enumerate(columns["t_s"]) if start_s <= t_s <= end_s]
    return {name: [values[i] for i in rows] for name, values in columns.items()}


def rms(values: list[float]) -> float:
    return math.sqrt(sum(value * value for value in values) / len(values))


def print_table(run: Columns) -> None:
    safe = run["safe_valves"]
    print("| over | RMS error | worst error | valves in their safe position: mean | most |\n|---|---|---|---|---|")
    print(f"| the mesh | {rms(run['rms_error']):.2f} | {max(run['worst_error']):.1f} "
          f"| {sum(safe) / len(safe):.2f} | {max(safe):.0f} |")
    print(f"| wires | {rms(run['wired_rms_error']):.2f} | | 0 | 0 |")


def plot(run: Columns, title: str, file: Path) -> None:
    figure = Figure(figsize=(9, 7), layout="constrained")
    panels = {"rms_error": "RMS error of all loops\n(% of span)", "worst_error": "error of the worst loop\n(% of span)",
              "safe_valves": "valves in their\nsafe position"}
    for axes, (column, label) in zip(figure.subplots(len(panels), sharex=True), panels.items()):
        axes.fill_between(run["t_s"], 0, 1, where=[upset > 0 for upset in run["upset"]], color="0.93",
                          transform=axes.get_xaxis_transform(), label="alarm")
        axes.plot(run["t_s"], run[column], color="#0072b2", linewidth=1, label="the mesh")
        axes.set(ylabel=label, ylim=(0, None), xlim=(run["t_s"][0], run["t_s"][-1]))
    top = figure.axes[0]
    top.plot(run["t_s"], run["wired_rms_error"], color="black", linewidth=0.8, linestyle=":", label="wires")
    top.set_title(title, loc="left", parse_math=False)
    figure.legend(*top.get_legend_handles_labels(), loc="upper right", ncols=5, fontsize="small", frameon=False)
    figure.axes[-1].set_xlabel("seconds since the cold start")
    figure.savefig(file, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plant", type=Path)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--out", type=Path, default=Path("loops.png"))
    parser.add_argument("--program", type=Path, default=SOURCE / "build/bin/loops-sim")
    args = parser.parse_args()
    if not args.program.exists() or not args.out.parent.is_dir():
        parser.error(f"it needs {args.program}, which `make build` makes, and the folder {args.out.parent}")
    run = simulate(args)
    start_s, end_s = tomllib.loads(args.scenario.read_text("utf-8-sig")).get("score", (0, math.inf))
    print_table(between(run, start_s, end_s))
    shown = between(run, start_s - 15, math.inf)
    plot(shown, f"{args.plant.resolve().name}, {args.scenario.stem} (simulated radio)", args.out)


if __name__ == "__main__":
    main()
