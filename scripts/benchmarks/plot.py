"""Draws one run of `stepwise demo` or `stepwise load` from its JSON report."""

from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

Report = dict[str, Any]

BLUE, ORANGE, RED = "#0072b2", "#e69f00", "#d55e00"


def draw(report: Report, out: Path) -> None:
    """Writes progress, block time and latency over one time axis. The suffix of `out` names the format."""
    blocks = report["blocks"]
    enacted = [block for block in blocks if block["height"] == report["enactment_height"]]
    origin = (enacted or blocks)[0]["time_ms"]
    seconds = {block["height"]: (block["time_ms"] - origin) / 1000 for block in blocks}

    figure = Figure(figsize=(9, 7.5), layout="constrained")
    panels = figure.subplots(3, sharex=True)
    for axes, panel in zip(panels, (progress, block_time, latency), strict=True):
        panel(axes, report, seconds)
        if enacted:
            end = seconds.get(report["finish_height"], max(seconds.values()))
            axes.axvspan(0, end, color="0.94", zorder=0)
        axes.set_ylim(0, axes.get_ylim()[1] * 1.2)
        axes.spines[["top", "right"]].set_visible(False)
        axes.legend(loc="upper left", ncols=3, frameon=False)
    panels[-1].set_xlabel("Seconds since the enactment (migration shaded)" if enacted else "Seconds")
    figure.suptitle(title(report))
    figure.savefig(out, dpi=110)


def title(report: Report) -> str:
    parts = [f"{report['writes']['final']:,} transactions", f"{len(report['nodes'])} nodes watched"]
    if report["migration_seconds"] is not None:
        parts.insert(0, f"{report['items']['total']:,} items in {report['migration_seconds']:.0f} s")
    return ", ".join([*parts, "every check held" if report["passed"] else "A CHECK FAILED"])


def progress(axes: Axes, report: Report, seconds: dict[int, float]) -> None:
    counters = [block["items"] for block in report["blocks"]]
    for name, label, color in (("swept", "swept", BLUE), ("on_access", "converted on access", ORANGE)):
        shares = [100 * items[name] / max(items["total"], 1) for items in counters]
        axes.plot(list(seconds.values()), shares, color=color, label=label)
    axes.set_ylabel("Items, %")
    axes.set_yticks(range(0, 101, 25))


def block_time(axes: Axes, report: Report, seconds: dict[int, float]) -> None:
    points = [
        (seconds[block["height"]], work / 1000)
        for block in report["blocks"]
        for work in block["work_ms"]
        if work is not None
    ]
    axes.scatter([x for x, _ in points], [y for _, y in points], s=7, color=BLUE, label="one node, one block")
    axes.axhline(report["budget_ms"] / 1000, color=RED, linestyle="--", label="budget")
    axes.set_ylabel("Block time, s")


def latency(axes: Axes, report: Report, seconds: dict[int, float]) -> None:
    blocks = [block for block in report["blocks"] if block["finality_ms"]]
    times = [seconds[block["height"]] for block in blocks]
    for name, color in (("p99", BLUE), ("p50", ORANGE)):
        axes.plot(times, [block["finality_ms"][name] / 1000 for block in blocks], color=color, label=name)
    axes.set_ylabel("Submit to final, s")
