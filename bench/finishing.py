"""When the jobs of several runs of `python -m bench.main --json FILE` had their results."""

import argparse
from pathlib import Path

import msgspec
from matplotlib.figure import Figure

from bench.main import Measurement

TARGET_S = 300


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", help="LABEL=FILE; runs with one label share a colour")
    parser.add_argument("--plot", type=Path, required=True)
    arguments = parser.parse_args()
    figure = Figure(figsize=(10, 4.5), layout="constrained")
    axes = figure.subplots()
    colours: dict[str, str] = {}
    for run in arguments.runs:
        label, _, path = run.rpartition("=")
        rows = msgspec.json.decode(Path(path).read_bytes(), type=Measurement).rows
        waits_s = [0.0, *sorted(row.wait_s for row in rows if row.wait_s is not None)]
        percents = [100 * count / len(rows) for count in range(len(waits_s))]
        legend = None if label in colours else label
        colour = colours.setdefault(label, f"C{len(colours)}")
        axes.step(waits_s, percents, where="post", color=colour, label=legend)
    axes.axvline(TARGET_S, color="black", linestyle="--", label="the target")
    axes.set(xlabel="Seconds since the submission", ylabel="Jobs certified (%)", xlim=(0, None))
    axes.grid(alpha=0.3)
    axes.legend(loc="lower center", bbox_to_anchor=(0.68, 0.04))
    figure.savefig(arguments.plot, dpi=90)


if __name__ == "__main__":
    main()
