#!/usr/bin/env python3
"""Draws throughput against the number of machines, as SVG on standard output.

The input is docs/failover-and-scale.md. Each series is one profile on one size of machine.
"""

import argparse
import math
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from plot import NOTE_COLOR, draw_header, draw_text, format_count

# Machines, cores, profile, actors, votes per second, and votes per CPU-second.
TABLE_ROW = re.compile(r"\| (\d+) \| (\d) \| `(\w+)` \| [\d,]+ \| ([\d.]+) M \| ([\d.]+) M \|")
HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 440, 70, 770, 70, 390
MACHINE_TICKS = [10, 20, 50, 100, 200, 500, 1000]
RATE_TICKS = [3e6, 10e6, 30e6, 100e6, 300e6, 1000e6]
COLORS = ["#0b62c4", "#c2570c", "#2b8a3e", "#862e9c", "#444", "#c92a2a"]


@dataclass(frozen=True, order=True)
class Run:
    machine_count: int
    votes_per_second: float
    votes_per_cpu_second: float


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    series: dict[str, list[Run]] = defaultdict(list)
    rows = TABLE_ROW.findall(parser.parse_args().file.read_text())
    for machines, cores, profile, rate, efficiency in rows:
        run = Run(int(machines), float(rate) * 1e6, float(efficiency) * 1e6)
        series[f"{profile}, {cores}-core machines"].append(run)
    if not series:
        parser.error("the file has no table of runs on separate machines")
    print("\n".join(draw_plot(series)))


def draw_plot(series: dict[str, list[Run]]) -> Iterator[str]:
    legend = "Verified runs, on logarithmic scales. Each label is the votes per CPU-second."
    yield from draw_header(HEIGHT, "Votes per second, by machines", legend)
    for count in MACHINE_TICKS:
        yield f'<path d="M{compute_x(count)} {TOP}V{BOTTOM}" stroke="#ddd"/>'
        yield draw_text(compute_x(count), BOTTOM + 18, f"{count:,}", color=NOTE_COLOR)
    for rate in RATE_TICKS:
        y = compute_y(rate)
        yield f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#ddd"/>'
        yield draw_text(LEFT - 8, y + 4, format_count(rate), color=NOTE_COLOR, anchor="end")
    for index, (label, runs) in enumerate(series.items()):
        color = COLORS[index % len(COLORS)]
        yield draw_text(LEFT + 10, TOP + 18 + 16 * index, label, color=color, anchor="start")
        yield from draw_series(sorted(runs), color)
    yield "</svg>"


def draw_series(runs: list[Run], color: str) -> Iterator[str]:
    points = [(compute_x(run.machine_count), compute_y(run.votes_per_second)) for run in runs]
    path = "L".join(f"{x} {y}" for x, y in points)
    yield f'<path d="M{path}" stroke="{color}" fill="none"/>'
    for (x, y), run in zip(points, runs, strict=True):
        yield f'<circle cx="{x}" cy="{y}" r="3.5" fill="{color}"/>'
        label = format_count(run.votes_per_cpu_second)
        yield draw_text(x + 6, y + 13, label, color=color, anchor="start")


def compute_x(machine_count: float) -> float:
    return interpolate(machine_count, MACHINE_TICKS[0], MACHINE_TICKS[-1], LEFT, RIGHT)


def compute_y(rate: float) -> float:
    return interpolate(rate, RATE_TICKS[0], RATE_TICKS[-1], BOTTOM, TOP)


def interpolate(value: float, low: float, high: float, start: int, end: int) -> float:
    return round(start + math.log(value / low, high / low) * (end - start), 1)


if __name__ == "__main__":
    main()
