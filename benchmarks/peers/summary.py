"""Formats the closing table. `plot.py` reads its first two columns."""

import statistics
from collections.abc import Mapping, Sequence

from measurement import Measurement


def format_table(results: Mapping[str, Sequence[Measurement]], baseline: str) -> str:
    """Return a Markdown table with a row for each configuration that has a measurement."""
    efficiencies = {name: [m.votes_per_cpu_second for m in runs] for name, runs in results.items()}
    throughputs = {name: [m.votes_per_second for m in runs] for name, runs in results.items()}
    lines = ["| Name | Votes/CPU-s | Ratio | Votes/s | Ratio | p99 ms |", "|-|-|-|-|-|-|"]
    for name, runs in results.items():
        if not runs:
            continue
        cells = [
            name,
            _format_range(efficiencies[name]),
            _format_ratio(efficiencies[name], efficiencies.get(baseline)),
            _format_range(throughputs[name]),
            _format_ratio(throughputs[name], throughputs.get("jetstream-peak")),
            f"{max(run.p99_ms for run in runs):.0f}"
            + "!" * sum(not run.is_sustained for run in runs),
        ]
        lines.append(f"| {' | '.join(cells)} |")
    lines.append(f"Median (range); ratios to {baseline} and to jetstream-peak; worst p99.")
    if any(not run.is_sustained for runs in results.values() for run in runs):
        lines.append("Each ! is a run with refusals or with p99 over the limit.")
    return "\n".join(lines)


def _format_range(values: Sequence[float]) -> str:
    low, median, high = map(_format_count, (min(values), statistics.median(values), max(values)))
    return f"{median} ({low}-{high})"


def _format_ratio(values: Sequence[float], baseline: Sequence[float] | None) -> str:
    return f"{statistics.median(values) / statistics.median(baseline):.3g}" if baseline else "-"


def _format_count(count: float) -> str:
    count = float(f"{count:.3g}")
    scale, suffix = (1e6, "M") if count >= 1e6 else (1e3, "k") if count >= 1e3 else (1, "")
    return f"{count / scale:g}{suffix}"
