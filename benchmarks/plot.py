#!/usr/bin/env python3
"""Draws votes per CPU-second for seqmail, its reference and its peers, as SVG on standard output.

Each input has the JSON lines or the closing table of peers/run.py.
"""

import argparse
import json
import math
import re
import statistics
from collections import defaultdict
from collections.abc import Iterator
from html import escape
from pathlib import Path

# Each row's configuration, label and description.
ROWS = [
    ("seqmail-sheet", "seqmail, sheet", "exactly once, fsync, TLS"),
    ("seqmail-random", "seqmail, random", "exactly once, fsync, TLS"),
    ("seqmail-skewed", "seqmail, skewed", "exactly once, fsync, TLS"),
    ("seqmail-distinct", "seqmail, distinct", "exactly once, fsync, TLS"),
    ("seqmail-distinct-half", "seqmail, distinct, half load", "exactly once, fsync, TLS"),
    ("mpi", "MPI", "no durability"),
    ("flink-10s", "Flink, 10 s checkpoints", "exactly once by global rollback"),
    ("flink-100ms", "Flink, 100 ms checkpoints", "exactly once by global rollback"),
    ("jetstream-peak", "JetStream, 2,000 a batch", "at least once, no fsync, no state"),
    ("jetstream", "JetStream, 180 a batch", "at least once, no fsync, no state"),
    ("jetstream-fsync", "JetStream, 180 a batch, fsync", "at least once, no state"),
    ("erlang", "Erlang, batched", "at most once, memory only"),
    ("restate", "Restate, 180 actors an object", "exactly once, fsync"),
    ("restate-unbatched", "Restate, 1 actor an object", "exactly once, fsync"),
]
SCALES = {"M": 1e6, "k": 1e3, "": 1.0}
NUMBER_PATTERN = r"([\d.]+)([kM]?)"
TABLE_ROW = re.compile(rf"\| ([\w-]+) \| {NUMBER_PATTERN} \({NUMBER_PATTERN}-{NUMBER_PATTERN}\)")

WIDTH, AXIS_LEFT, AXIS_RIGHT, AXIS_TOP, ROW_HEIGHT = 820, 220, 790, 64, 40
SEQMAIL_COLOR, PEER_COLOR, FLOOR_COLOR, NOTE_COLOR = "#0b62c4", "#444", "#c2570c", "#666"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, metavar="FILE")
    samples: dict[str, list[float]] = defaultdict(list)
    for path in parser.parse_args().files:
        try:
            for name, value in read_samples(path):
                samples[name].append(value)
        except (OSError, ValueError, KeyError) as error:
            parser.error(f"cannot read {path}: {error}")
    if not any(name in samples for name, _, _ in ROWS):
        parser.error("the files have no result of peers/run.py")
    print("\n".join(draw_plot(dict(samples))))


def read_samples(path: Path) -> Iterator[tuple[str, float]]:
    """Yield the JSON lines' values or, if there are none, each row's median and extremes."""
    lines = [line.strip() for line in path.read_text().splitlines()]
    records = [json.loads(line) for line in lines if line.startswith("{")]
    yield from ((r["name"], r["votes_per_cpu_second"]) for r in records if "error" not in r)
    rows = [] if records else [row for row in map(TABLE_ROW.match, lines) if row]
    for row in rows:
        yield from ((row[1], float(row[index]) * SCALES[row[index + 1]]) for index in (2, 4, 6))
    if not records and not rows:
        raise ValueError("it has no JSON line and no table row")


def draw_plot(samples: dict[str, list[float]]) -> Iterator[str]:
    rows = [row for row in ROWS if row[0] in samples]
    logarithms = [math.log10(value) for values in samples.values() for value in values]
    exponents = range(math.floor(min(logarithms)), math.floor(max(logarithms)) + 2)
    axis_bottom = AXIS_TOP + len(rows) * ROW_HEIGHT
    legend = "Median and range, on a logarithmic scale."
    if any(name.startswith("reference-") for name in samples):
        legend += " Hollow circles are the reference."
    yield from draw_header(axis_bottom + 30, "Votes per CPU-second", legend)
    for value in (10**exponent for exponent in exponents):
        x = compute_x(value, exponents)
        yield f'<path d="M{x} {AXIS_TOP}V{axis_bottom}" stroke="#ddd"/>'
        yield draw_text(x, axis_bottom + 18, format_count(value), color=NOTE_COLOR)
    for index, (name, label, description) in enumerate(rows):
        y = AXIS_TOP + index * ROW_HEIGHT + 24
        color = SEQMAIL_COLOR if name.startswith("seqmail") else PEER_COLOR
        yield draw_text(16, y - 4, label, color=color, size=13, anchor="start")
        yield draw_text(16, y + 10, description, color=NOTE_COLOR, size=11, anchor="start")
        floor_name = name.replace("seqmail-", "reference-")
        if floor_name != name and floor_name in samples:
            yield from draw_range(samples[floor_name], exponents, y, FLOOR_COLOR, is_floor=True)
        yield from draw_range(samples[name], exponents, y, color, is_floor=False)
    yield "</svg>"


def draw_header(height: int, title: str, legend: str) -> Iterator[str]:
    yield (
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" '
        f'width="{WIDTH}" font-family="sans-serif">'
    )
    yield '<rect width="100%" height="100%" fill="white"/>'
    yield draw_text(16, 26, title, size=16, anchor="start")
    yield draw_text(16, 46, legend, color=NOTE_COLOR, anchor="start")


def draw_range(
    values: list[float], exponents: range, y: float, color: str, *, is_floor: bool
) -> Iterator[str]:
    median = statistics.median(values)
    low, x, high = (compute_x(value, exponents) for value in (min(values), median, max(values)))
    yield f'<path d="M{low} {y - 6}v12m0 -6H{high}m0 -6v12" stroke="{color}" fill="none"/>'
    fill = "white" if is_floor else color
    yield f'<circle cx="{x}" cy="{y}" r="3.5" stroke="{color}" fill="{fill}"/>'
    # The labels extend away from each other, so that they never overlap.
    label_x, anchor = (x + 2, "start") if is_floor else (x - 2, "end")
    yield draw_text(label_x, y - 9, format_count(median), color=color, anchor=anchor)


def draw_text(
    x: float, y: float, text: str, *, color: str = "black", size: int = 12, anchor: str = "middle"
) -> str:
    style = f'fill="{color}" font-size="{size}" text-anchor="{anchor}"'
    return f'<text x="{x:g}" y="{y:g}" {style}>{escape(text)}</text>'


def compute_x(value: float, exponents: range) -> float:
    fraction = (math.log10(value) - exponents[0]) / (exponents[-1] - exponents[0])
    return round(AXIS_LEFT + fraction * (AXIS_RIGHT - AXIS_LEFT), 1)


def format_count(count: float) -> str:
    count = float(f"{count:.3g}")
    suffix = next((suffix for suffix, scale in SCALES.items() if count >= scale), "")
    return f"{count / SCALES[suffix]:g}{suffix}"


if __name__ == "__main__":
    main()
