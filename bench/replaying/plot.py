"""Reproduction rate and time against the length of the trace, for each design."""

from pathlib import Path
from statistics import median

from matplotlib.figure import Figure

from bench.replaying.tables import grouped, is_back, steady
from bench.replaying.trials import DESIGNS, Result

_VARIANTS = {"whole": "The whole trace", "10%": "The cause and 10% of the noise"}


def plot(results: list[Result], path: Path) -> None:
    groups = grouped(results)
    figure = Figure(figsize=(10, 7), layout="constrained")
    rates, times = figure.subplots(2, len(_VARIANTS), sharex=True, sharey="row")
    for (variant, title), rate_axes, time_axes in zip(_VARIANTS.items(), rates, times, strict=True):
        # The last design is the gate again, with other priorities.
        for design, marker in zip(DESIGNS[:-1], "osD^v", strict=True):
            points = [
                steady(group) for key, group in groups.items() if key[::2] == (design, variant)
            ]
            events = [median(each.recorded_events for each in group) for group in points]
            percents = [100 * sum(map(is_back, group)) / len(group) for group in points]
            seconds = [median(each.seconds for each in group) for group in points]
            style = {"marker": marker, "linewidth": 3 if design == "gate" else 1.2, "label": design}
            rate_axes.plot(events, percents, **style)
            time_axes.plot(events, seconds, **style)
        rate_axes.set(title=title, ylim=(-3, 103), xscale="log")
        time_axes.set(xlabel="Events in the recording", yscale="log")
    rates[0].set_ylabel("Reproduced (%)")
    times[0].set_ylabel("Median time of a replay (s)")
    rates[1].legend(loc="lower right", bbox_to_anchor=(1, 0.06), fontsize="small")
    for axes in (*rates, *times):
        axes.grid(alpha=0.3)
    figure.suptitle("Five designs of replay (total-order is stopped after 300 s)")
    figure.savefig(path, dpi=90)
